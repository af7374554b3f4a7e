# Commands acted on another cluster than `--dir` named

Area: stores. Kind: promise. Outcome: fixed.

`stores/dir_flag_loses_to_the_environment.py` and `stores/copied_directory_acts_on_the_original.py`, from the review of `69d893fa`. `drain --dir drill` stopped production's node, and `down --dir COPY` stopped the original.

**Cause.** `TIDEPOOL_STORES` beat `--dir`. A copied `cluster.json` lists the original's processes, and has its ports and secret.

**Fix.** A flag beats a variable. A manifest is read without the processes of another directory. Every other command refuses a directory whose stores don't run while a twin's have their ports.

Test: cluster `which_cluster`. Cost: `--dir` with a store's own directory is now an error, where it was ignored.

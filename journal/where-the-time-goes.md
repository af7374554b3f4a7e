# Where the time of the main job goes

**The question.** At the target's size, with 24 nodes on machines of their own, do the machines compute, send or wait, and which are last?
One machine can't answer that: its 32 cores are full before 24 nodes reach 150,000 transfers a second, and its network costs nothing.
The smallest cluster that can is the target's 24 nodes of 8 cores, with 6 stores and 12 loaders of 4. It is needed for about ten minutes.

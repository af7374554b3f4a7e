//! Quorum clients and stores together: in memory, and with real threads, sockets and files.

mod accepting_loss;
mod catching_up;
mod cluster;
mod control_plane;
mod damage;
mod dropped_trees;
mod forgery;
mod format_3;
mod fuzz;
mod good_disks;
mod handovers;
mod healing;
mod index;
mod late_evidence;
mod logs;
mod memory_disk;
mod old_disks;
mod overtaking;
mod pages;
mod processes;
mod races;
mod random;
mod restarts;
mod space;
mod witnesses;
mod write_off;

//! Tapes, groups and followers, on disks and links that the tests control.

mod choosing;
mod deaf_leaders;
mod departures;
mod disk;
mod following;
mod founding;
mod harness;
mod old_disks;
mod placement;
mod replaced;
mod restored;
mod returning;
mod rivals;
mod slow_disks;
mod stalls;
mod suspended;
mod tape;

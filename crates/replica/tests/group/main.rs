//! A group of three replicas, in memory and on simulated time.

mod chaos;
mod disk;
mod disk_trouble;
mod elections;
mod five;
mod forming;
mod founding;
mod gate;
mod given_up;
mod harness;
mod identity;
mod refounding;
mod replacing;
mod restored;
mod resync;
mod returning;
mod room;
mod rot;
mod slow_machines;
mod unwell;
mod walk;

//! Which source this program was compiled from. The crate's build script works it out.

use tidepool_base::Build;

pub fn this_build() -> Build {
    // As text that is read when it runs, so that `strings` finds it in a program that does not start.
    let digits = std::hint::black_box(env!("TIDEPOOL_BUILD"));
    Build(u64::from_str_radix(digits, 16).expect("the build script gives 16 hexadecimal digits"))
}

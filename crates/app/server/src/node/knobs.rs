//! Switches for an experiment.

macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |it| it.parse().unwrap())
        });
        *VALUE
    }};
}

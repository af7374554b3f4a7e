//! Which machine this process runs on.

use tidepool_base::MachineId;

/// The kernel draws it at each boot, and shows the same to all its containers.
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub fn this_machine() -> MachineId {
    let Ok(text) = std::fs::read_to_string(BOOT_ID) else { return MachineId::UNKNOWN };
    let digits = String::from_iter(text.chars().filter(char::is_ascii_hexdigit));
    let id = u128::from_str_radix(&digits, 16).unwrap_or_default();
    MachineId((id >> 64) as u64 ^ id as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_tells() {
        assert!(this_machine().is_surely(this_machine()));
    }
}

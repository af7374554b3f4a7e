//! `inet` and `cidr`: an address, and how many of its first bits name its network.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use crate::format::invalid_syntax;
use crate::{Result, SqlError, Type, bail, sql_error};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Network {
    pub(crate) address: IpAddr,
    pub(crate) length: u8,
    /// A `cidr` has no bits beyond its length, and always prints that.
    pub(crate) is_cidr: bool,
}

impl Network {
    pub fn host(address: IpAddr) -> Network {
        Network { address, length: if address.is_ipv4() { 32 } else { 128 }, is_cidr: false }
    }

    pub(crate) fn parse(text: &str, of: &Type) -> Result<Network> {
        let (address, length) = text.split_once('/').map_or((text, None), |it| (it.0, Some(it.1)));
        let Ok(host) = address.parse().map(Network::host) else {
            let is_number = |part: &str| part.parse::<u8>().is_ok();
            let parts = address.split('.').count();
            let may_be_short = length.is_some() || *of == Type::Cidr || parts == 4;
            if parts <= 4 && may_be_short && address.split('.').all(is_number) {
                return Err(SqlError::unsupported("an address that is abbreviated or padded"));
            }
            return Err(invalid_syntax(of, text));
        };
        let length = match length.map(|it| it.parse::<u8>().ok().filter(|_| !it.starts_with('+'))) {
            None => host.length,
            Some(Some(length)) if length <= host.length => length,
            Some(_) => return Err(invalid_syntax(of, text)),
        };
        let network = Network { length, is_cidr: *of == Type::Cidr, ..host };
        if network.is_cidr && network.prefix(length) != network.bits() {
            let error = sql_error!(INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"{text}\"");
            return Err(error.with_detail("Value has bits set to right of mask."));
        }
        Ok(network)
    }

    pub(crate) fn from_binary(bytes: &[u8], of: &Type) -> Result<Network> {
        let host = match bytes {
            [2, _, _, 4, rest @ ..] => <[u8; 4]>::try_from(rest).ok().map(IpAddr::from),
            [3, _, _, 16, rest @ ..] => <[u8; 16]>::try_from(rest).ok().map(IpAddr::from),
            _ => None,
        };
        let host = host.map(Network::host).filter(|host| bytes[1] <= host.length);
        match host.map(|host| Network { length: bytes[1], is_cidr: *of == Type::Cidr, ..host }) {
            Some(it) if !it.is_cidr || it.prefix(it.length) == it.bits() => Ok(it),
            _ => bail!(INVALID_BINARY_REPRESENTATION, "invalid external \"{of}\" value"),
        }
    }

    pub(crate) fn to_binary(self) -> Vec<u8> {
        let (family, size) = if self.address.is_ipv4() { (2, 4) } else { (3, 16) };
        let header = [family, self.length, self.is_cidr.into(), size];
        [&header, &self.bits().to_be_bytes()[..size.into()]].concat()
    }

    /// From the left, in either family.
    fn bits(self) -> u128 {
        match self.address {
            IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
            IpAddr::V6(address) => address.to_bits(),
        }
    }

    pub(crate) fn number(self) -> u128 {
        self.bits() >> if self.address.is_ipv4() { 96 } else { 0 }
    }

    /// That of the last address of its family.
    pub(crate) fn last_number(self) -> u128 {
        if self.address.is_ipv4() { u32::MAX.into() } else { u128::MAX }
    }

    /// The bits that do not name the network.
    pub(crate) fn host_mask(self) -> u128 {
        self.last_number().checked_shr(self.length.into()).unwrap_or(0)
    }

    fn prefix(self, length: u8) -> u128 {
        self.bits() & !u128::MAX.checked_shr(length.into()).unwrap_or(0)
    }

    pub(crate) fn to_cidr(self) -> Network {
        let address = match (self.address, self.prefix(self.length)) {
            (IpAddr::V4(_), bits) => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
            (IpAddr::V6(_), bits) => Ipv6Addr::from_bits(bits).into(),
        };
        Network { address, is_cidr: true, ..self }
    }

    pub(crate) fn contains(self, other: Network) -> bool {
        self.address.is_ipv4() == other.address.is_ipv4()
            && self.length <= other.length
            && self.prefix(self.length) == other.prefix(self.length)
    }

    /// By family, then by network, the wider first, and then by address.
    pub(crate) fn sort_key(self) -> Vec<u8> {
        let (network, address) =
            (self.prefix(self.length).to_be_bytes(), self.bits().to_be_bytes());
        [&[self.address.is_ipv6().into()][..], &network, &[self.length], &address].concat()
    }

    pub(crate) fn address_text(self) -> String {
        match self.address {
            // PostgreSQL still prints these in the old way.
            IpAddr::V6(address) if let bits @ 0x1_0000..=0xffff_ffff = address.to_bits() => {
                format!("::{}", Ipv4Addr::from_bits(bits as u32))
            }
            address => address.to_string(),
        }
    }
}

impl fmt::Display for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.address_text())?;
        if self.is_cidr || self.length != Network::host(self.address).length {
            write!(formatter, "/{}", self.length)?;
        }
        Ok(())
    }
}

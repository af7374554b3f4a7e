//! The functions of `pgcrypto` and `uuid-ossp`. Their names here start with the extension's, so
//! that no statement reaches them before CREATE EXTENSION.

use base64::Engine;
use base64::engine::{GeneralPurpose, general_purpose::NO_PAD};
use hmac::{Mac, SimpleHmac};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::other::uuid;
use super::uuid::TICKS_FROM_1582_TO_1970;
use super::{Builtin, scalar, value};
use crate::datetime::UNIX_EPOCH;
use crate::{Context, Result, SqlError, Value, bail};

const BCRYPT: GeneralPurpose =
    GeneralPurpose::new(&base64::alphabet::BCRYPT, NO_PAD.with_decode_allow_trailing_bits(true));
/// Hashing cannot be interrupted, and holds up the other connections of its thread: 60 ms at this cost.
const MAX_BCRYPT_COST: u32 = 10;

/// Each extension with all its functions, including those that we lack.
pub(crate) const EXTENSIONS: [(&str, &str); 6] = [
    (
        "ltree",
        "index lca ltree2text ltree_isparent ltree_risparent nlevel subltree subpath text2ltree",
    ),
    ("unaccent", "unaccent"),
    (
        "hstore",
        "akeys avals defined delete each exist exists_all exists_any fetchval hs_concat \
        hs_contained hs_contains hstore hstore_to_array hstore_to_json hstore_to_json_loose \
        hstore_to_jsonb hstore_to_jsonb_loose hstore_to_matrix isdefined isexists populate_record \
        skeys slice slice_array svals tconvert",
    ),
    (
        "pg_trgm",
        "set_limit show_limit show_trgm similarity similarity_dist strict_word_similarity \
        word_similarity",
    ),
    (
        "pgcrypto",
        "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes \
        gen_random_uuid gen_salt hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt \
        pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt \
        pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
    ),
    (
        "uuid-ossp",
        "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 \
        uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
    ),
];

pub(super) const TABLE: &[Builtin] = &[
    scalar("pgcrypto.digest", "text, text -> bytea; bytea, text -> bytea", |args, _| {
        hash(args[1].as_str()?, args[0].as_bytes()?, None)
    }),
    scalar("pgcrypto.hmac", "text, text, text -> bytea; bytea, bytea, text -> bytea", |args, _| {
        hash(args[2].as_str()?, args[0].as_bytes()?, Some(args[1].as_bytes()?))
    }),
    scalar("pgcrypto.gen_random_bytes", "int4 -> bytea", |args, context| {
        let count @ 1..=1024 = args[0].as_int()? else {
            bail!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range");
        };
        let bytes = std::iter::repeat_with(|| context.random_bytes()).flatten();
        value(bytes.take(count as usize).collect::<Vec<u8>>())
    })
    .volatile(),
    scalar("pgcrypto.gen_salt", "text -> text; text, int4 -> text", |args, context| {
        if !args[0].as_str()?.eq_ignore_ascii_case("bf") {
            return Err(SqlError::unsupported("a salt of another kind than bf"));
        }
        let cost = match args.get(1).map_or(Ok(0), Value::as_int)? {
            0 => 6,
            cost @ 4..=31 => cost,
            _ => bail!(INVALID_PARAMETER_VALUE, "gen_salt: Incorrect number of rounds"),
        };
        value(format!("$2a${cost:02}${}", BCRYPT.encode(context.random_bytes())))
    })
    .volatile(),
    scalar("pgcrypto.crypt", "text, text -> text", |args, _| {
        crypt(args[0].as_bytes()?, args[1].as_str()?)
    }),
    scalar("pgcrypto.gen_random_uuid uuid-ossp.uuid_generate_v4", "-> uuid", |_, context| {
        uuid(context.random_bytes(), 4)
    })
    .volatile(),
    scalar("uuid-ossp.uuid_generate_v1 uuid-ossp.uuid_generate_v1mc", "-> uuid", from_clock)
        .volatile(),
    scalar("uuid-ossp.uuid_generate_v3", "uuid, text -> uuid", |args, _| from_name::<Md5>(args, 3)),
    scalar("uuid-ossp.uuid_generate_v5", "uuid, text -> uuid", |args, _| {
        from_name::<Sha1>(args, 5)
    }),
    scalar("uuid-ossp.uuid_nil", "-> uuid", |_, _| Ok(Value::Uuid([0; 16]))),
    scalar("uuid-ossp.uuid_ns_dns", "-> uuid", |_, _| namespace(0)),
    scalar("uuid-ossp.uuid_ns_url", "-> uuid", |_, _| namespace(1)),
    scalar("uuid-ossp.uuid_ns_oid", "-> uuid", |_, _| namespace(2)),
    scalar("uuid-ossp.uuid_ns_x500", "-> uuid", |_, _| namespace(4)),
];

/// A digest, or with a key, an HMAC.
fn hash(algorithm: &str, data: &[u8], key: Option<&[u8]>) -> Result<Value> {
    macro_rules! with {
        ($hash:ty) => {
            match key.map(SimpleHmac::<$hash>::new_from_slice) {
                None => <$hash>::digest(data).to_vec(),
                Some(keyed) => {
                    let keyed = keyed.map_err(SqlError::internal)?;
                    keyed.chain_update(data).finalize().into_bytes().to_vec()
                }
            }
        };
    }
    let name = algorithm.to_ascii_lowercase();
    value(match name.replacen("sha-", "sha", 1).as_str() {
        "md5" => with!(Md5),
        "sha1" => with!(Sha1),
        "sha224" => with!(Sha224),
        "sha256" => with!(Sha256),
        "sha384" => with!(Sha384),
        "sha512" => with!(Sha512),
        // PostgreSQL has whatever its OpenSSL has.
        _ if ["sha2-", "sha3", "sha512-", "shake", "blake", "ripemd", "sm3"]
            .iter()
            .any(|it| name.starts_with(it)) =>
        {
            return Err(SqlError::unsupported(format_args!("the hash algorithm {name}")));
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "Cannot use \"{algorithm}\": No such hash algorithm"),
    })
}

/// Version 1, with a random multicast address for the node, as RFC 9562 allows.
fn from_clock(_: &[Value], context: &Context) -> Result<Value> {
    let ticks = ((context.clock_time() - UNIX_EPOCH) * 10 + TICKS_FROM_1582_TO_1970) as u64;
    let low_first = ticks << 32 | (ticks >> 32 & 0xffff) << 16 | ticks >> 48;
    let mut bytes = context.random_bytes();
    bytes[..8].copy_from_slice(&low_first.to_be_bytes());
    bytes[10] |= 1;
    uuid(bytes, 1)
}

fn from_name<Hash: Digest>(args: &[Value], version: u8) -> Result<Value> {
    let Value::Uuid(namespace) = &args[0] else { return Err(args[0].is_not("a uuid")) };
    let digest = Hash::new_with_prefix(namespace).chain_update(args[1].as_bytes()?).finalize();
    uuid(std::array::from_fn(|index| digest[index]), version)
}

fn namespace(number: u128) -> Result<Value> {
    Ok(Value::Uuid((0x6ba7b810_9dad_11d1_80b4_00c04fd430c8 + (number << 96)).to_be_bytes()))
}

fn crypt(password: &[u8], setting: &str) -> Result<Value> {
    let Some(setting) = setting.strip_prefix("$2a$") else {
        return Err(SqlError::unsupported("crypt with another algorithm than bf"));
    };
    let read = || {
        let (cost, salt) = setting.split_once('$').filter(|it| it.0.len() == 2)?;
        let salt: [u8; 16] = BCRYPT.decode(salt.get(..22)?).ok()?.try_into().ok()?;
        Some((cost.parse().ok().filter(|cost| (4..=31).contains(cost))?, salt))
    };
    let Some((cost, salt)) = read() else { bail!(INVALID_PARAMETER_VALUE, "invalid salt") };
    if cost > MAX_BCRYPT_COST {
        return Err(SqlError::unsupported(format_args!("crypt at a cost above {MAX_BCRYPT_COST}")));
    }
    let hash = bcrypt::hash_with_salt(password, cost, salt).map_err(SqlError::internal)?;
    value(hash.format_for_version(bcrypt::Version::TwoA))
}

//! Every link of a client's chain is checked, whether the client sends it or `--tls-client-ca` has it.

use std::process::Command;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams,
    date_time_ymd,
};
use tidepool_pgwire::ClientOptions;

use crate::server::TestServer;

type Party = CertifiedIssuer<'static, KeyPair>;
type Change = fn(&mut CertificateParams);

const SOUND: Change = |_| {};
const LEAF: Change = |it| it.is_ca = IsCa::ExplicitNoCa;

/// An authority, unless `change` says otherwise.
fn party(name: &str, serial: u64, signer: Option<&Party>, change: Change) -> Party {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.serial_number = Some(serial.into());
    change(&mut params);
    match signer {
        Some(signer) => Party::signed_by(params, key, signer).unwrap(),
        None => Party::self_signed(params, key).unwrap(),
    }
}

fn list_of(authority: &Party, revoked: &[u64]) -> String {
    let entry = |serial: &u64| RevokedCertParams {
        serial_number: (*serial).into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let params = CertificateRevocationListParams {
        this_update: date_time_ymd(2020, 1, 1),
        next_update: date_time_ymd(2099, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    params.signed_by(authority).unwrap().pem().unwrap()
}

fn admits(trusted: &[&Party], lists: &[String], shown: &[&Party]) -> bool {
    let files = tempfile::tempdir().unwrap();
    let save = |name: &str, text: String| {
        let path = files.path().join(name);
        std::fs::write(&path, text).unwrap();
        std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o600))
            .unwrap();
        path
    };
    let joined = |all: &[&Party]| String::from_iter(all.iter().map(|it| it.pem()));
    let server = TestServer::with(ClientOptions {
        tls_client_ca: Some(save("trusted", joined(trusted))),
        tls_client_crl: (!lists.is_empty()).then(|| save("lists", lists.concat())),
        ..Default::default()
    });
    save("shown", joined(shown));
    save("key", shown[0].key().serialize_pem());
    let parameters = "host=127.0.0.1 user=tidepool sslmode=require sslcert=shown sslkey=key";
    let mut psql = Command::new("psql");
    psql.args([&format!("{parameters} port={}", server.port), "-Xwc", "SELECT"]);
    psql.current_dir(files.path()).env_remove("PGPASSWORD").output().unwrap().status.success()
}

/// With the issuing authority in the file, in both places, and only sent.
fn admissions(of_root: Change, of_issuing: Change) -> [bool; 3] {
    let root = &party("root", 1, None, of_root);
    let issuing = &party("issuing", 2, Some(root), of_issuing);
    let client = &party("tidepool", 3, Some(issuing), LEAF);
    [
        admits(&[root, issuing], &[], &[client]),
        admits(&[issuing, root], &[], &[client, issuing]),
        admits(&[root], &[], &[client, issuing]),
    ]
}

#[test]
fn an_unfit_authority_admits_no_one_wherever_it_stands() {
    assert_eq!(admissions(SOUND, SOUND), [true; 3]);
    let flaws: [Change; 5] = [
        |it| it.not_after = date_time_ymd(2020, 1, 1),
        |it| it.not_before = date_time_ymd(2099, 1, 1),
        LEAF,
        |it| it.key_usages = vec![KeyUsagePurpose::DigitalSignature],
        |it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth],
    ];
    for (number, flaw) in flaws.into_iter().enumerate() {
        assert_eq!(admissions(flaw, SOUND), [false; 3], "flaw {number} of the root");
        assert_eq!(admissions(SOUND, flaw), [false; 3], "flaw {number} of the issuing one");
    }
    let last: Change = |it| it.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    assert_eq!([admissions(last, SOUND), admissions(SOUND, last)], [[false; 3], [true; 3]]);
}

#[test]
fn a_revoked_issuing_authority_admits_no_one() {
    let root = &party("root", 1, None, SOUND);
    let issuing = &party("issuing", 2, Some(root), SOUND);
    let client = &party("tidepool", 3, Some(issuing), LEAF);
    let (earlier, own) = (list_of(root, &[]), list_of(issuing, &[]));
    for trusted in [&[root, issuing][..], &[issuing]] {
        for shown in [&[client][..], &[client, issuing]] {
            assert!(admits(trusted, &[earlier.clone(), own.clone()], shown));
            assert!(!admits(trusted, &[earlier.clone(), own.clone(), list_of(root, &[2])], shown));
        }
    }
}

#[test]
fn a_trusted_client_vouches_only_for_itself() {
    let root = &party("root", 1, None, SOUND);
    let itself = &party("tidepool", 2, None, LEAF);
    assert!(admits(&[root, itself], &[], &[itself]));
    for signer in [None, Some(root)] {
        let reports = &party("reports", 3, signer, LEAF);
        let forged = &party("tidepool", 4, Some(reports), LEAF);
        assert!(!admits(&[root, reports], &[], &[forged]));
        assert!(!admits(&[reports], &[], &[forged, reports]));
    }
}

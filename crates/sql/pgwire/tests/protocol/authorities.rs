//! Every link of a client's chain is checked, whether the client sends it or `--tls-client-ca` has it.

use std::process::Command;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CrlDistributionPoint, CrlIssuingDistributionPoint, CrlScope, CustomExtension, DnType, DnValue,
    ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, KeyIdMethod, KeyPair, KeyUsagePurpose,
    NameConstraints, RevokedCertParams, SanType, date_time_ymd,
};
use tidepool_pgwire::ClientOptions;

use crate::server::TestServer;

type Party = CertifiedIssuer<'static, KeyPair>;
type Change = fn(&mut CertificateParams);

const SOUND: Change = |_| {};
const EXPIRED: Change = |it| it.not_after = date_time_ymd(2020, 1, 1);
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
    changed_list_of(authority, revoked, |_| {})
}

fn changed_list_of(
    authority: &Party,
    revoked: &[u64],
    change: impl Fn(&mut CertificateRevocationListParams),
) -> String {
    let entry = |serial: &u64| RevokedCertParams {
        serial_number: (*serial).into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let mut params = CertificateRevocationListParams {
        this_update: date_time_ymd(2020, 1, 1),
        next_update: date_time_ymd(2099, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.iter().map(entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    change(&mut params);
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

#[test]
fn an_expired_namesake_hides_no_revocation() {
    let root = &party("root", 1, None, SOUND);
    let issuing = &party("issuing", 2, Some(root), SOUND);
    let client = &party("tidepool", 3, Some(issuing), LEAF);
    let namesake = &party("issuing", 4, Some(root), EXPIRED);
    let urgent = changed_list_of(issuing, &[3], |it| it.next_update = date_time_ymd(2098, 1, 1));
    let lists = [list_of(root, &[]), list_of(issuing, &[]), urgent];
    for (trusted, shown) in [
        (&[root, issuing][..], &[client, namesake][..]),
        (&[root, namesake, issuing], &[client]),
        (&[root], &[client, namesake, issuing]),
    ] {
        assert!(admits(trusted, &lists[..2], shown));
        assert!(!admits(trusted, &lists, shown));
    }
}

#[test]
fn a_root_that_is_renewed_in_another_spelling_still_revokes() {
    let earlier = &party("root", 1, None, |it| {
        let name = DnValue::PrintableString("Root".try_into().unwrap());
        it.distinguished_name.push(DnType::CommonName, name);
    });
    let issuing = &party("issuing", 2, Some(earlier), SOUND);
    let client = &party("tidepool", 3, Some(issuing), LEAF);
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "root");
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let key = KeyPair::from_pem(&earlier.key().serialize_pem()).unwrap();
    let root = &Party::self_signed(params, key).unwrap();
    let admitted = |revoked| {
        admits(&[root, issuing], &[list_of(root, revoked), list_of(issuing, &[])], &[client])
    };
    assert_eq!([admitted(&[]), admitted(&[2])], [true, false]);
}

#[test]
fn each_generation_of_authorities_goes_by_its_own_lists() {
    let generations = [(); 2].map(|()| {
        let root = party("root", 1, None, SOUND);
        let issuing = party("issuing", 2, Some(&root), SOUND);
        [party("tidepool", 3, Some(&issuing), LEAF), issuing, root]
    });
    let [old, new] = &generations;
    let trusted = [&old[1], &old[2], &new[1], &new[2]];
    let admitted = |revoked: &[u64], count: usize| {
        let lists = [
            list_of(&old[1], revoked),
            list_of(&old[2], revoked),
            list_of(&new[1], &[]),
            list_of(&new[2], &[]),
        ];
        [old, new].map(|it| admits(&trusted, &lists[..count], &[&it[0]]))
    };
    assert_eq!(admitted(&[], 4), [true, true]);
    assert_eq!(admitted(&[], 3), [true, false]);
    for serial in 1..=3 {
        assert_eq!(admitted(&[serial], 4), [false, true], "{serial}");
    }
}

#[test]
fn a_roots_old_key_vouches_for_its_new_one_until_it_revokes_it() {
    let old = &party("root", 1, None, SOUND);
    let new = &party("root", 2, Some(old), SOUND);
    let client = &party("tidepool", 3, Some(new), LEAF);
    for trusted in [&[old, new][..], &[new]] {
        let admitted =
            |revoked| admits(trusted, &[list_of(old, revoked), list_of(new, &[2])], &[client]);
        assert_eq!([admitted(&[]), admitted(&[2])], [true, false]);
    }
}

#[test]
fn an_authority_in_the_file_may_stray_from_the_usual_profile() {
    let long_serial: Change = |it| it.serial_number = Some(vec![0x12; 32].into());
    assert_eq!(admissions(long_serial, long_serial), [true; 3]);
    let any_length: Change = |it| {
        let constraints = vec![0x30, 9, 1, 1, 0xff, 2, 4, 0x7f, 0xff, 0xff, 0xff];
        it.is_ca = IsCa::NoCa;
        it.custom_extensions =
            vec![CustomExtension::from_oid_content(&[2, 5, 29, 19], constraints)];
    };
    let critical_policies: Change = |it| {
        let mut policies =
            CustomExtension::from_oid_content(&[2, 5, 29, 32], vec![0x30, 6, 0x30, 4, 6, 2, 42, 3]);
        policies.set_criticality(true);
        it.custom_extensions = vec![policies];
    };
    assert_eq!(admissions(any_length, critical_policies)[..2], [true; 2]);
}

#[test]
fn a_roots_name_constraints_bind_the_clients_of_an_authority_below_it() {
    let root = &party("root", 1, None, |it| {
        let mut others = rcgen::DistinguishedName::new();
        others.push(rcgen::DnType::OrganizationName, "others");
        let excluded_subtrees = vec![
            GeneralSubtree::DnsName("other.test".into()),
            GeneralSubtree::DirectoryName(others),
        ];
        it.name_constraints =
            Some(NameConstraints { permitted_subtrees: vec![], excluded_subtrees });
    });
    let issuing = &party("issuing", 2, Some(root), SOUND);
    let outside: Change = |it| {
        LEAF(it);
        it.subject_alt_names = vec![SanType::DnsName("other.test".try_into().unwrap())];
    };
    let admitted =
        |change| admits(&[root, issuing], &[], &[&party("tidepool", 3, Some(issuing), change)]);
    assert_eq!([admitted(LEAF), admitted(outside)], [true, false]);
}

#[test]
fn a_list_vouches_only_for_what_it_covers() {
    let root = &party("root", 1, None, SOUND);
    let client = &party("tidepool", 2, Some(root), |it| {
        LEAF(it);
        it.crl_distribution_points = vec![CrlDistributionPoint { uris: vec!["file:own".into()] }];
    });
    let admitted = |address: &str, scope| {
        let list = changed_list_of(root, &[], |it| {
            let distribution_point = CrlDistributionPoint { uris: vec![address.into()] };
            it.issuing_distribution_point =
                Some(CrlIssuingDistributionPoint { distribution_point, scope });
        });
        admits(&[root], &[list], &[client])
    };
    assert!(admitted("file:own", None) && admitted("file:own", Some(CrlScope::UserCertsOnly)));
    assert!(!admitted("file:other", None) && !admitted("file:own", Some(CrlScope::CaCertsOnly)));
}

#[test]
fn a_key_that_is_only_for_encrypting_logs_no_one_in() {
    let root = &party("root", 1, None, SOUND);
    let uses: [Change; 2] = [
        |it| {
            (it.is_ca, it.key_usages) =
                (IsCa::ExplicitNoCa, vec![KeyUsagePurpose::DigitalSignature])
        },
        |it| {
            (it.is_ca, it.key_usages) = (IsCa::ExplicitNoCa, vec![KeyUsagePurpose::KeyEncipherment])
        },
    ];
    assert_eq!(
        uses.map(|it| admits(&[root], &[], &[&party("tidepool", 2, Some(root), it)])),
        [true, false]
    );
}

#[test]
fn a_revoked_authoritys_earlier_certificate_does_not_stand_in_for_it() {
    let root = &party("root", 1, None, SOUND);
    let earlier = &party("issuing", 2, Some(root), SOUND);
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "issuing");
    (params.is_ca, params.serial_number) =
        (IsCa::Ca(BasicConstraints::Unconstrained), Some(3.into()));
    let key = KeyPair::from_pem(&earlier.key().serialize_pem()).unwrap();
    let issuing = &Party::signed_by(params, key, root).unwrap();
    let client = &party("tidepool", 4, Some(issuing), LEAF);
    let admitted = |revoked| {
        admits(
            &[root, issuing],
            &[list_of(root, revoked), list_of(issuing, &[])],
            &[client, earlier],
        )
    };
    assert_eq!([admitted(&[]), admitted(&[3])], [true, false]);
}

#[test]
fn a_gap_in_the_file_hides_no_revoked_authority() {
    let root = &party("root", 1, None, SOUND);
    let middle = &party("middle", 2, Some(root), SOUND);
    let issuing = &party("issuing", 3, Some(middle), SOUND);
    let client = &party("tidepool", 4, Some(issuing), LEAF);
    let lists = |revoked| [list_of(root, revoked), list_of(middle, &[]), list_of(issuing, &[])];
    assert!(admits(&[root, middle, issuing], &lists(&[]), &[client]));
    assert!(admits(&[middle, issuing], &lists(&[]), &[client]));
    for shown in [&[client][..], &[client, issuing, middle]] {
        assert!(!admits(&[root, issuing], &lists(&[2]), shown));
        assert!(!admits(&[middle, issuing], &lists(&[2]), shown));
    }
}

#[test]
fn constraints_on_directory_names_and_addresses_of_mail_are_kept() {
    let constrained: Change = |it| {
        let mut bank = rcgen::DistinguishedName::new();
        bank.push(DnType::OrganizationName, "bank");
        let permitted_subtrees = vec![
            GeneralSubtree::DirectoryName(bank),
            GeneralSubtree::Rfc822Name("bank.test".into()),
        ];
        it.name_constraints =
            Some(NameConstraints { permitted_subtrees, excluded_subtrees: vec![] });
    };
    fn place(params: &mut CertificateParams, organization: &str, name: &str, mail: &str) {
        params.distinguished_name = rcgen::DistinguishedName::new();
        params.distinguished_name.push(DnType::OrganizationName, organization);
        params.distinguished_name.push(DnType::CommonName, name);
        params.subject_alt_names = vec![SanType::Rfc822Name(mail.try_into().unwrap())];
    }
    let root = &party("root", 1, None, constrained);
    let issuing = &party("", 2, Some(root), |it| place(it, "bank", "issuing", "a@bank.test"));
    let clients: [Change; 3] = [
        |it| (LEAF(it), place(it, "bank", "tidepool", "a@bank.test")).0,
        |it| (LEAF(it), place(it, "other", "tidepool", "a@bank.test")).0,
        |it| (LEAF(it), place(it, "bank", "tidepool", "a@other.test")).0,
    ];
    let admitted = |it| admits(&[root, issuing], &[], &[&party("", 3, Some(issuing), it)]);
    assert_eq!(clients.map(admitted), [true, false, false]);
}

#[test]
fn an_authority_may_have_a_purpose_with_a_long_number() {
    let long_purpose: Change = |it| {
        let long = ExtendedKeyUsagePurpose::Other(vec![2, 25, u64::MAX]);
        it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth, long];
    };
    assert_eq!(admissions(long_purpose, long_purpose), [true; 3]);
}

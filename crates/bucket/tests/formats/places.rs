//! A mirror's manifest, and the list of places.

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{MirrorManifest, PlaceList};

use crate::objects::MIRROR_MANIFEST;

#[test]
fn the_fixture_of_a_mirror_still_means_what_it_did() {
    let mirrors = ["london=az://b/db", "sydney=gs://c"].map(|it| it.parse().unwrap()).into();
    let places =
        PlaceList { home: "us-east=s3://a/db".parse().ok(), mirrors, ..PlaceList::default() };
    let sample =
        MirrorManifest { database: Nonce(0xdb), name: "london".into(), places, snapshot: None };
    if let Some(folder) = std::env::var_os("SAMPLES_TO").map(std::path::PathBuf::from) {
        std::fs::write(folder.join("mirror-manifest"), sample.encode()).unwrap();
    }
    assert_eq!(MirrorManifest::decode(MIRROR_MANIFEST.1).unwrap(), sample);
}

//! `init --place`

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::places::create_quorum;
use tidemark_bucket::format::{Manifest, PlaceInfo, Settings};
use tidemark_bucket::{Bucket, Env, Error, ObjectKey};
use tidemark_places::Places;

fn client(store: &InMemory) -> Bucket {
    Bucket::new(Arc::new(store.clone()), Env::system(0))
}

/// Creates a quorum whose three URLs lead to `stores`.
async fn create(stores: &[InMemory; 3], settings: Settings) -> Result<(), String> {
    let list: [PlaceInfo; 3] = ["a=s3://a", "b=s3://b", "c=s3://c"].map(|it| it.parse().unwrap());
    let (known, clients) = (list.clone(), stores.each_ref().map(client));
    let places = Places::new(client(&stores[0]), move |place| {
        Ok(clients[known.iter().position(|it| it == place).ok_or(Error::NoDatabase)?].clone())
    });
    create_quorum(&places, &list, settings).await.map(drop).map_err(|error| error.to_string())
}

async fn manifest_in(store: &InMemory) -> Option<bytes::Bytes> {
    client(store).get(ObjectKey::Manifest).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn nothing_is_created_if_two_places_are_one_bucket_or_one_has_a_database() {
    let [a, b, c] = [(); 3].map(|()| InMemory::new());
    let twice = create(&[a.clone(), b.clone(), b.clone()], Settings::DEFAULT).await;
    assert!(twice.unwrap_err().contains("the same bucket as b="));
    tidemark_bucket::init(&client(&c), Settings::DEFAULT).await.unwrap();
    let taken = create(&[a.clone(), b.clone(), c], Settings::DEFAULT).await;
    assert!(taken.unwrap_err().contains("another database"));
    for store in [a, b] {
        assert_eq!(client(&store).find_object(|_| true).await.unwrap(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_command_is_completed_with_the_same_settings_only() {
    let stores = [(); 3].map(|()| InMemory::new());
    create(&stores, Settings::DEFAULT).await.unwrap();
    assert!(create(&stores, Settings::DEFAULT).await.unwrap_err().contains("already a database"));

    client(&stores[2]).delete(&[ObjectKey::Manifest]).await.unwrap();
    let other = Settings { keep: Default::default(), ..Settings::DEFAULT };
    assert!(create(&stores, other).await.unwrap_err().contains("already a database"));
    create(&stores, Settings::DEFAULT).await.unwrap();
    assert_eq!(manifest_in(&stores[2]).await.unwrap(), manifest_in(&stores[0]).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_command_that_was_interrupted_before_the_marks_is_completed() {
    let stores = [(); 3].map(|()| InMemory::new());
    create(&stores, Settings::DEFAULT).await.unwrap();
    let first = Manifest::decode(&manifest_in(&stores[2]).await.unwrap()).unwrap();
    let places = stores.each_ref().map(|it| client(it).for_database(first.database));
    let marks = ObjectKey::Mark(first.places.id()).with_twin();
    // The others have a record of this place, so it has been emptied, and must stay unsound.
    places[2].delete(&marks).await.unwrap();
    assert!(create(&stores, Settings::DEFAULT).await.unwrap_err().contains("already a database"));
    assert_eq!(places[2].head(marks[0]).await.unwrap(), None);

    for place in &places {
        place.delete(&marks).await.unwrap();
    }
    create(&stores, Settings::DEFAULT).await.unwrap();
    for (place, key) in places.iter().flat_map(|place| marks.map(|key| (place, key))) {
        assert!(place.head(key).await.unwrap().is_some());
    }
}

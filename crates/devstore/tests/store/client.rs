//! An S3 client that hides nothing: it never retries.

use object_store::aws::AmazonS3Builder;
use object_store::{ClientOptions, RetryConfig};

pub fn builder(endpoint: &str, access_key_id: &str) -> AmazonS3Builder {
    AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_bucket_name("bkt")
        .with_region("us-east-1")
        .with_access_key_id(access_key_id)
        .with_secret_access_key("any secret")
        .with_client_options(ClientOptions::new().with_allow_http(true))
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
}

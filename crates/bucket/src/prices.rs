//! S3's list prices for requests and transfer, in dollars. Failed requests are billed too, and
//! deletes are free.

/// One PUT or LIST.
pub const PER_PUT_OR_LIST: f64 = 0.005 / 1000.0;

/// One GET or HEAD.
pub const PER_GET: f64 = 0.0004 / 1000.0;

/// One byte sent to another region, from North America or Europe.
pub const PER_CROSS_REGION_BYTE: f64 = 0.02 / 1e9;

/// One byte stored for a month.
pub const PER_BYTE_MONTH: f64 = 0.023 / 1e9;

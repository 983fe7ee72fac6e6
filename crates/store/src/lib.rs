//! The embedded S3 service, and the client for any S3 service.

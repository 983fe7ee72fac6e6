//! MinIO on loopback, as a store that was written by someone else.

use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;
use tidewater_dev::Client;
use tidewater_net::loopback::Ports;

pub const BUCKET: &str = "lake";
pub const KEYS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "tidewater"), ("AWS_SECRET_ACCESS_KEY", "only-on-loopback")];

pub struct Minio {
    pub url: String,
    folder: tempfile::TempDir,
    process: Option<Child>,
    address: String,
    /// Keeps its port from others while it is killed.
    _ports: Ports,
}

impl Minio {
    pub fn start() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("minio-").tempdir()?;
        std::fs::create_dir_all(folder.path().join("data").join(BUCKET))?;
        let mut ports = Ports::for_folder(folder.path());
        let address = format!("127.0.0.1:{}", ports.take()?);
        let url = format!("http://{address}");
        let mut minio = Self { url, folder, process: None, address, _ports: ports };
        minio.start_again()?;
        Ok(minio)
    }

    pub fn start_again(&mut self) -> Result<()> {
        let path = self.folder.path().join("log");
        let log = File::options().create(true).append(true).open(&path)?;
        let mut command = Command::new("minio");
        command.args(["server", "--quiet", "--address", &self.address]);
        command.arg("--certs-dir").arg(self.folder.path().join("certs"));
        command.arg(self.folder.path().join("data")).stdout(log.try_clone()?).stderr(log);
        command.envs([("MINIO_ROOT_USER", KEYS[0].1), ("MINIO_ROOT_PASSWORD", KEYS[1].1)]);
        command
            .envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|it| (it, "off")));
        self.process = Some(command.spawn().context("can't run `minio`: put it on the PATH")?);
        let client = Client::new(&self.url).with_timeout(Duration::from_secs(5));
        let is_ready = (0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            client.get("/minio/health/cluster").is_ok()
        });
        ensure!(is_ready, "MinIO didn't start: {}", std::fs::read_to_string(path)?);
        Ok(())
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    pub fn bucket_folder(&self) -> PathBuf {
        self.folder.path().join("data").join(BUCKET)
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        self.kill();
    }
}

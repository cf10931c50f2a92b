//! Real S3 servers, Garage and MinIO, each with one bucket, on loopback.

use std::fs;
use std::process::{Child, Command, Stdio};

use lanternpost_server::pieces::S3Settings;
use lanternpost_server::s3::{Access, AccessKey};
use tempfile::TempDir;

use crate::commands::free_addr;
use crate::world::wait_until;

pub const KEY_ID: &str = "GK0123456789abcdef01234567";
const MINIO_HEALTH: &[u8] =
    b"GET /minio/health/cluster HTTP/1.1\r\nHost: minio\r\nConnection: close\r\n\r\n";

#[derive(Clone, Copy)]
enum Make {
    Garage,
    Minio,
}

pub struct S3Server {
    pub dir: TempDir,
    pub s3: S3Settings,
    make: Make,
    secret: String,
    process: Option<Child>,
}

impl S3Server {
    fn new(make: Make) -> Self {
        let (dir, secret) = (tempfile::tempdir().unwrap(), hex::encode(rand::random::<[u8; 32]>()));
        let credentials = dir.path().join("credentials");
        fs::write(&credentials, format!("{KEY_ID}\r\n{secret}\r\n")).unwrap();
        let endpoint = format!("http://{}", free_addr());
        let (region, bucket) = ("here".into(), "files".into());
        let s3 = S3Settings { endpoint, region, bucket, credentials, skip_backups: false };
        Self { dir, s3, make, secret, process: None }
    }

    pub fn garage() -> Self {
        let mut garage = Self::new(Make::Garage);
        let (place, api) = (garage.dir.path().display(), garage.addr());
        let (rpc, rpc_secret) = (free_addr(), hex::encode(rand::random::<[u8; 32]>()));
        let settings = format!(
            "metadata_dir = '{place}/meta'\ndata_dir = '{place}/data'\ndb_engine = 'sqlite'\n\
             metadata_fsync = true\ndata_fsync = true\nreplication_factor = 1\n\
             rpc_bind_addr = '{rpc}'\nrpc_public_addr = '{rpc}'\nrpc_secret = '{rpc_secret}'\n\
             [s3_api]\ns3_region = 'here'\napi_bind_addr = '{api}'\n"
        );
        fs::write(garage.dir.path().join("garage.toml"), settings).unwrap();
        garage.start();
        let node = garage.ask_garage("node id -q").unwrap();
        for line in [
            &format!("layout assign -z here -c 1G {}", &node[..16]),
            "layout apply --version 1",
            "bucket create files",
            &format!("key import --yes {KEY_ID} {}", garage.secret),
            &format!("bucket allow --read --write files --key {KEY_ID}"),
        ] {
            garage.ask_garage(line).unwrap();
        }
        garage
    }

    pub fn minio() -> Self {
        let mut minio = Self::new(Make::Minio);
        // It takes each folder that it finds for a bucket.
        fs::create_dir_all(minio.dir.path().join("data/files")).unwrap();
        minio.start();
        minio
    }

    pub fn access(&self) -> Access {
        let S3Settings { endpoint, region, bucket, credentials, .. } = self.s3.clone();
        Access { endpoint, region, bucket, key: AccessKey::read(&credentials).unwrap() }
    }

    fn addr(&self) -> &str {
        self.s3.endpoint.trim_start_matches("http://")
    }

    fn garage_command(&self, line: &str) -> Command {
        let mut command = Command::new("garage");
        command.arg("-c").arg(self.dir.path().join("garage.toml")).args(line.split(' '));
        command
    }

    fn minio_command(&self) -> Command {
        let mut command = Command::new("minio");
        command.current_dir(self.dir.path()).args(["server", "--quiet", "--certs-dir", "certs"]);
        command.args(["--address", self.addr(), "data"]).envs([
            ("MINIO_ROOT_USER", KEY_ID),
            ("MINIO_ROOT_PASSWORD", &self.secret),
            ("MINIO_REGION", "here"),
            // It would otherwise call its makers, and listen on every interface.
            ("MINIO_UPDATE", "off"),
            ("MINIO_BROWSER", "off"),
        ]);
        command.env("HOME", self.dir.path());
        command
    }

    pub fn ask_garage(&self, line: &str) -> Result<String, String> {
        let output = self.garage_command(line).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    pub fn start(&mut self) {
        let mut command = match self.make {
            Make::Garage => self.garage_command("server"),
            Make::Minio => self.minio_command(),
        };
        self.process = Some(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        wait_until("the S3 server serves", || {
            std::net::TcpStream::connect(self.addr()).is_ok_and(|socket| match self.make {
                Make::Garage => self.ask_garage("status").is_ok(),
                Make::Minio => crate::raw::exchange(socket, MINIO_HEALTH).contains(" 200 "),
            })
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.kill();
    }
}

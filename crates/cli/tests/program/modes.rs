//! What the machine's other users can read of a cluster's folders and its backup.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;

use crate::harness::Site;

fn open_to_others(path: &Path) -> Vec<PathBuf> {
    let mode = fs::metadata(path).map_or(0, |it| it.permissions().mode());
    match fs::read_dir(path) {
        _ if mode & 0o007 == 0 => Vec::new(),
        Ok(entries) => entries.flat_map(|it| open_to_others(&it.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

/// Files that lie directly in these folders hold no data: the cluster file, locks and the label.
#[track_caller]
fn assert_closed(site: &Site, folders: &[&str]) {
    for folder in folders.iter().map(|it| site.path(it)) {
        let mut open = open_to_others(&folder);
        open.retain(|path| path.parent() != Some(&folder));
        assert!(open.is_empty(), "{open:?}");
    }
}

fn open_up(site: &Site, folder: &str) {
    fs::create_dir_all(site.path(folder)).unwrap();
    let chmod = Command::new("chmod").args(["-R", "go+rX"]).arg(site.path(folder)).status();
    assert!(chmod.unwrap().success());
}

#[test]
fn folders_and_backups_are_closed_to_other_users_even_if_they_were_open() {
    let site = Site::new();
    ["shop", "vault", "again"].into_iter().for_each(|it| open_up(&site, it));
    let up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    site.expect(0, "put coins 1");
    site.expect(0, "backup --to vault");
    assert!(up.stop(Signal::INT));
    site.expect(0, "restore --from vault --dir again");
    assert_closed(&site, &["shop", "vault", "again"]);

    fs::create_dir(site.path("volume")).unwrap();
    fs::rename(site.path("shop/rep-0-0/data"), site.path("volume/data")).unwrap();
    symlink(site.path("volume/data"), site.path("shop/rep-0-0/data")).unwrap();
    ["shop/seq-0-0", "volume", "vault"].into_iter().for_each(|it| open_up(&site, it));
    let _up = site.up("up --dir shop");
    site.expect(0, "backup --to vault");
    assert_closed(&site, &["shop", "vault", "volume"]);
    let mode = |folder| fs::metadata(site.path(folder)).unwrap().permissions().mode() & 0o055;
    assert_eq!(["shop/seq-0-0", "vault/pages", "vault"].map(mode), [0o050, 0o050, 0o055]);
    site.expect(0, "backup --check vault");
}

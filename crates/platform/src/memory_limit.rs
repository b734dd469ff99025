//! How much memory the process can have before the kernel throttles or kills it.
//!
//! That is the least of the machine's memory and the limits of the process's cgroup and its ancestors, in either version.
//! The crate `sysinfo` reads most of these, but not `memory.high`, which is systemd's `MemoryHigh`.

use std::{fs, path::Path};

/// `None` where there is no `/proc`.
pub fn of_process() -> Option<u64> {
    under(Path::new("/"))
}

fn under(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref()).lines().find_map(|line| {
        let kib = line.strip_prefix("MemTotal:")?.split_whitespace().next()?;
        kib.parse::<u64>().ok()?.checked_mul(1024)
    });
    let mut limits = Vec::from_iter(machine);
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let [_, controllers, group] = Vec::from_iter(line.splitn(3, ':'))[..] else { continue };
        let files: &[_] = match controllers {
            "" => &["memory.max", "memory.high"],
            _ if controllers.split(',').any(|it| it == "memory") => &["memory.limit_in_bytes"],
            _ => continue,
        };
        let mount = Path::new("sys/fs/cgroup").join(controllers);
        // A container may have its own group at the mount's root, and then lacks the folders below.
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = |file| read(&mount.join(group).join(file)).trim().parse::<u64>().ok();
            limits.extend(files.iter().filter_map(limit));
        }
    }
    limits.into_iter().min()
}

#[test]
fn the_least_limit_counts_wherever_it_is_set() {
    let limit = |groups: &str, files: &[(&str, &str)]| {
        let root = tempfile::tempdir().unwrap();
        let own =
            [("proc/self/cgroup", groups), ("proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB\n")];
        let own = own.map(|(path, text)| (path.to_owned(), text));
        let files = files.iter().map(|&(path, text)| (format!("sys/fs/cgroup/{path}"), text));
        for (path, text) in files.chain(own) {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        under(root.path()).unwrap()
    };
    let (unit, container) = ("0::/a/b\n", "5:cpu:/c\n4:memory:/docker/id\n0::/\n");
    assert_eq!(limit(unit, &[("a/b/memory.max", "max\n"), ("c/memory.max", "1\n")]), 8192);
    assert_eq!(limit(unit, &[("a/b/memory.max", "700\n"), ("a/memory.max", "600\n")]), 600);
    assert_eq!(limit(unit, &[("a/b/memory.max", "700\n"), ("a/b/memory.high", "500\n")]), 500);
    assert_eq!(limit("0::/\n", &[("memory.max", "400\n")]), 400);
    assert_eq!(limit(container, &[("memory/memory.limit_in_bytes", "300\n")]), 300);
    let unlimited = ("memory/docker/id/memory.limit_in_bytes", "9223372036854771712\n");
    assert_eq!(limit(container, &[unlimited]), 8192);
    assert_eq!(limit(container, &[unlimited, ("memory/docker/memory.limit_in_bytes", "9")]), 9);
}

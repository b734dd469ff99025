"""What a newcomer writes with either kit works, or the compiler says what to write."""

import itertools
import json
import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, Json, eventually, running

# The least that a new instance costs, for its first page of memory.
NEW_INSTANCE_FUEL = 8192
IMPORTS = 'import { Args, Bytes, db, decimal, record, text } from "lockstep";\n'
ASSEMBLYSCRIPT = """
export function nulls(args: Args): Bytes {
  const value = db.get(args[0]);
  if (value != null) return value;
  const absent = db.get(args[0]) == null && null == value && value != args[0];
  return text(absent && value == db.get(args[0]) ? "absent" : "wrong");
}
export function percent(args: Args): Bytes {
  return text("50% off for %, %", text("%"), args[0], text("100%"));
}
export function format(args: Args): Bytes {
  console.log(`formatting ${args[0]}`);
  return text(`${args[0]} has ${7 * 6}% at ${Date.now()}`);
}
export function fields(args: Args): Bytes {
  db.put(args[0], record(args[1], text(""), decimal(-3)));
  return db.need(args[0], "gone").field(<i32>args[2].toNumber());
}
function share(ways: i64): i64 { return 100 / ways; }
export function divide(args: Args): Bytes { return decimal(share(args[0].toNumber())); }
"""
RUST = """
extern crate alloc;
use lockstep::{Buffer, Bytes, Keys, db::Page, log, now, position, random, send, send_at, timers};
lockstep::procedures!(sort, pop, double, arm, ring, post);

fn sort(args: Args) -> alloc::string::String {
    let rows = db::scan(args.at(0)).map(|(key, value)| (value.to_number(), key));
    let mut rows: alloc::vec::Vec<_> = rows.collect();
    rows.sort_by_key(|row| row.0);
    log(format_args!("{} rows of {}", rows.len(), args.at(0)));
    alloc::format!("{rows:?} {}", args.at(1).to_vec().repeat(3).len())
}
fn pop(args: Args) -> Bytes {
    let mut names = Buffer::default();
    let page = Page { after: Some(args.at(1)), reverse: true, write: true };
    for (key, _) in db::range(args.at(0), 2, page) {
        names.append(key.slice(key.find(b'/', 0).unwrap()..key.len()));
        db::remove(key);
    }
    names.take()
}
fn double(args: Args) -> i64 {
    args.at(0).to_number() * 2
}
fn arm(args: Args) {
    timers::set("ring", "{cancelled}", now());
    timers::cancel("ring", "{cancelled}");
    timers::set("ring", args.at(0), now() + 500);
}
fn post(args: Args) {
    let key = text!(args.at(0), position());
    let keys = Keys::NONE.write(key).deposit("{rings}").read("{a}");
    send("ring", key, keys.range("{b}", 1, true).range_to_write("{c}", 2, false).send());
    send_at("ring", "{later}", Keys::NONE, now() + 200);
    timers::set_with_keys("ring", "{keyed}", now() + 200, Keys::NONE.write("{keyed}"));
    db::put(text!(key, "/note"), 1);
}
fn ring(args: Args) {
    check(db::get(args.at(0)).is_none() && args.at(0) != "", "it has rung");
    db::put(args.at(0), 5 + random::below(1));
    db::deposit("{rings}", 1);
}
"""


def attempt(project: Path, *arguments: str) -> Json:
    command = [str(LOCKSTEP), "try", "--json", "game.wasm", *arguments]
    answer: Json = json.loads(subprocess.run(command, cwd=project, stdout=subprocess.PIPE).stdout)
    return answer


def build(project: Path, source: str, *flags: str) -> "subprocess.CompletedProcess[str]":
    (project / "index.ts").write_text(IMPORTS + source)
    return subprocess.run(
        ["npm", "run", "build", "--", *flags], cwd=project, capture_output=True, text=True
    )


@pytest.fixture
def project(tmp_path: Path) -> Path:
    folder = tmp_path / "game"
    subprocess.check_call([LOCKSTEP, "new", folder])
    subprocess.check_call(["npm", "install", "--silent"], cwd=folder)
    return folder


def test_assemblyscript(project: Path) -> None:
    built = build(project, ASSEMBLYSCRIPT)
    assert built.returncode == 0, built.stderr
    assert attempt(project, "nulls", "k")["result"] == "absent"
    assert attempt(project, "nulls", "k", "--set", "k=v")["result"] == "v"
    assert attempt(project, "percent", "a%b")["result"] == "50% off for a%b, 100%"
    formatted = attempt(project, "format", "zoë", "--now", "9")
    assert (formatted["result"], formatted["log"]) == ("zoë has 42% at 9", ["formatting zoë"])
    for index, field in enumerate(["1:a,b", "", "-3"]):
        assert attempt(project, "fields", "k", "1:a,b", str(index))["result"] == field
    assert "that field" in attempt(project, "fields", "k", "a", "3")["reason"]["message"]
    assert "share" in attempt(project, "divide", "0")["reason"]["message"]

    templates = {
        'text("50% off for %", args[0])': "so 2 and not 1",
        'text("{%}/gems")': "so 1 and not 0",
        "text(`${args[0]}%`, args[0])": "must be a string in quotes",
    }
    types = {
        'args[0] == "open"': 'Compare with text("...")',
        'db.put("k", args[0])': 'Write text("...")',
        'text("%", 5)': "Write decimal(number)",
        'text("%", db.get(args[0]))': "It may be absent",
        '"a" + args[0]': "bytes.toString()",
        "args[0] + args[1]": 'Write text("%%"',
        "db.add(args[0], args[1])": "bytes.toNumber()",
        "JSON.stringify(1)": "record(a, b)",
    }
    for mistakes in (templates, types):
        failed = build(project, f"export function f(args: Args): void {{ {'; '.join(mistakes)} }}")
        assert failed.returncode != 0
        assert [advice for advice in mistakes.values() if advice not in failed.stderr] == []

    (project / "names.ts").write_text('export { text as key } from "lockstep";')
    for before, procedure, advice in [
        ("", "(args: Args): bool { return true; }", "return decimal(number)"),
        ("", '(args: Args): string { return "a"; }', "return Bytes or void"),
        ("", "(player: Bytes): Bytes { return player; }", "must take (args: Args)"),
        ("", "(args: Args): void { new Set<Bytes>().add(args[0]); }", "by content"),
        ("", "(args: Args): void { new Map<Bytes, i64>().set(args[0], 1); }", "by content"),
        ("", "(args: Args): void { Math.random(); }", "random.below(bound)"),
        ("const roll = Mathf.random;", "(args: Args): void { roll(); }", "random.below(bound)"),
        ('import * as kit from "lockstep";', '(args: Args): void { kit.text("{%}"); }', "not 0"),
        ('import { key } from "./names";', '(args: Args): void { key("{%}"); }', "not 0"),
    ]:
        failed = build(project, f"{before}export function f{procedure}")
        assert failed.returncode != 0 and advice in failed.stderr, (procedure, failed.stderr)


def outcome(project: Path, *arguments: object) -> str:
    answer = attempt(project, "--", *map(str, arguments))
    return str(answer["result"] if "result" in answer else answer["reason"]["code"])


@pytest.mark.parametrize("bits", [8, 16, 32, 64])
def test_assemblyscript_arithmetic_is_exact_or_aborts(project: Path, bits: int) -> None:
    ranges = {f"u{bits}": (0, 2**bits - 1), f"i{bits}": (-(2 ** (bits - 1)), 2 ** (bits - 1) - 1)}
    forms: dict[str, Callable[[int, int], int]] = {
        "a + b": lambda a, b: a + b,
        "(a - b)": lambda a, b: a - b,
        "a * b": lambda a, b: a * b,
        "(a -= b)": lambda a, b: a - b,
        "--a": lambda a, _: a - 1,
        "(a++, a)": lambda a, _: a + 1,
        "-a": lambda a, _: -a,
        "a ** power": lambda a, _: a**3,
    }
    cases = list(enumerate(itertools.product(ranges, forms)))
    procedures = [
        f"export function f{number}(args: Args): Bytes {{"
        f"let a = <{kind}>args[0].toNumber(), b = <{kind}>args[1].toNumber(), power: {kind} = 3;"
        f"const c: {kind} = {form}; return decimal(c); }}"
        for number, (kind, form) in cases
    ]
    built = build(project, "\n".join(procedures))
    assert built.returncode == 0, built.stderr
    for number, (kind, form) in cases:
        low, high = ranges[kind]
        edges = {it for it in (low, -1, 0, 1, 2, 2 ** (bits // 2), high) if low <= it}
        for a, b in itertools.product(edges, edges if "b" in form else [0]):
            exact = forms[form](a, b)
            as_i64 = [(it + 2**63) % 2**64 - 2**63 for it in (a, b)]
            right = str(exact) if low <= exact <= high else "overflow"
            assert outcome(project, f"f{number}", *as_i64) == right, (kind, form, a, b)


def test_assemblyscript_aborts_where_a_number_would_be_misread(project: Path) -> None:
    outcomes = {
        "decimal(db.add(args[0], -min(cost, 40)))": "overflow",
        "decimal(db.add(args[0], cost * 100000000 * 2))": "overflow",
        "decimal(db.add(args[0], u64.MAX_VALUE))": "overflow",
        "decimal(cost = debit)": "overflow",
        "decimal(list[0] -= 31)": "overflow",
        "decimal(new Purse().coins--)": "overflow",
        "decimal(db.add(args[0], u64(cost) / -2))": "overflow",
        "decimal(db.add(args[0], usize(cost) - 60))": "overflow",
        "decimal(db.add(args[0], -i64(cost)))": "-30",
        "decimal((cost & -4) + (u64(cost) & -8) + (<u64>-1 >> 63))": "53",
        "decimal((debit ^= 0x80000000))": "2147483618",
        "decimal(unchecked(cost - 60 + 60))": "30",
        "decimal(<u8>debit)": "226",
        "decimal(SIZE + Kind.A)": "1014",
        "decimal(<i64>(1.5 * <f64>cost - 50))": "-5",
        'text("a" + cost.toString())': "a30",
        'args[0].slice(0, args[0].indexOf(":"))': "trap",
        "args[0].slice(debit)": "trap",
        'decimal(args[0].indexOf("c", debit))': "trap",
        "args[0].slice(3, cost)": "ns",
        "decimal(args[0].indexOf(cost.toString()))": "trap",
        'decimal(args[0].indexOf(cost > 1 ? "i" : "n") + list.indexOf(cost))': "2",
    }
    source = (
        "const SIZE = 4 * (1 + 2) + 10 ** 3; enum Kind { A = 1 + 1 } class Purse { coins: u32 }"
    )
    for number, expression in enumerate(outcomes):
        source += f"""
        export function f{number}(args: Args): Bytes {{
          let cost: u32 = 30, debit = -30, list: u32[] = [30];
          return {expression};
        }}"""
    built = build(project, source)
    assert built.returncode == 0, built.stderr
    assert {it: outcome(project, f"f{at}", "coins") for at, it in enumerate(outcomes)} == outcomes


def test_assemblyscript_evaluates_the_target_of_an_update_once(project: Path) -> None:
    outcomes = {
        "list[next()] -= 1": "9,20 10,20 1",
        "list[next()]++": "11,20 10,20 1",
        "list[1] = --list[next()]": "9,9 10,20 1",
        "list[1] = list[calls++]++": "11,10 10,20 1",
        "list[calls += 1] <<= 1": "10,40 10,20 1",
        "list[next()] += list[next()] *= 2": "50,40 10,20 2",
        "purse().coins += 1": "10,20 11,20 1",
        "purses[next()].coins %= 3": "10,20 1,20 1",
        "lists()[next()] -= 5": "10,15 10,20 2",
        "while (calls < 2) list[next()] += 1": "11,21 10,20 2",
        "bump(list); bump<u8>([1, 2])": "11,20 10,20 2",
        "line.first.coins -= 5": "10,20 5,20 1",
        "const first = list; list[(list = [1, 2], 0)] -= 1; list = first": "9,20 10,20 0",
        "list[next()] += i64.MAX_VALUE": "overflow",
    }
    source = """
    class Purse { constructor(public coins: i64) {} }
    class Line { get first(): Purse { return purse(); } }
    const line = new Line();
    let calls = 0, list: i64[] = [10, 20], purses = [new Purse(10), new Purse(20)];
    function next(): i32 { return calls++; }
    function purse(): Purse { return purses[next()]; }
    function lists(): i64[] { next(); return list; }
    function bump<T extends number>(all: T[]): void { all[next()] += 1; }"""
    for number, statement in enumerate(outcomes):
        source += f"""
        export function f{number}(args: Args): Bytes {{
          {statement};
          return text(`${{list}} ${{purses[0].coins}},${{purses[1].coins}} ${{calls}}`);
        }}"""
    built = build(project, source)
    assert built.returncode == 0, built.stderr
    assert {it: outcome(project, f"f{at}") for at, it in enumerate(outcomes)} == outcomes


@pytest.mark.parametrize("target", ["release", "inlined"])
def test_the_assemblyscript_kit_needs_no_new_instance(project: Path, target: str) -> None:
    """It calls all of the kit but what is documented to use the module's memory."""
    uses = [
        "db.put(key, record(key)); record(key, key, key, key, key, key, key, key).field(7)",
        'db.get(key); db.has(key); db.need(key, "no"); db.remove(key); console.log("line")',
        "db.getNumber(key); db.getNumber(key, 1); db.add(key, 1); db.deposit(key, 1)",
        "const rows = db.scan(prefix); rows.length; rows.key(0); rows.value(0)",
        "db.range(prefix, 1); db.range(prefix, 1, key, true); db.rangeToWrite(prefix, 1)",
        'timers.set("f0", key, now() + <i64>Date.now()); timers.cancel("f0", key)',
        'send("f0", key); send("f0", key, keys().read(key).write(key).deposit(key).send(), 5)',
        'timers.setWithKeys("f0", key, 5, keys().range(prefix, 1).rangeToWrite(prefix, 1, true))',
        'db.put(text("%%", prefix, position()), key)',
        'text("a"); text("%%%%", key, key, key, key); padded(1, 3); decimal(u64.MAX_VALUE)',
        "const buffer = new Buffer(); buffer.append(key); buffer.take().isName()",
        'key.indexOf("/"); key.indexOf("/", 1); key.slice(1); key.slice(1, key.length)',
        "random.below(2); random.between(1, 6); random.bits()",
        'check(key != prefix, "same"); if (key == prefix) reject(key)',
        "decimal(checkedAdd(args.length, checkedMul(args.length ** 2, decimal(2).toNumber())) - 1)",
    ]
    names = "Buffer, check, checkedAdd, checkedMul, now, padded, random, reject, timers"
    names += ", keys, position, send"
    source = f'import {{ {names} }} from "lockstep";'
    for number, use in enumerate(uses):
        source += f"""
        export function f{number}(args: Args): void {{
          const key = args[0], prefix = args[1]; {use};
        }}"""
    built = build(project, source, "--target", target)
    assert built.returncode == 0, built.stderr
    for number, use in enumerate(uses):
        answer = attempt(project, f"f{number}", "{a}/k", "{a}/", "--set", "{a}/k=1")
        assert "reason" not in answer and answer["fuel"] < NEW_INSTANCE_FUEL, (use, answer)


def test_a_default_argument_needs_no_new_instance(project: Path) -> None:
    source = """
    function key(name: Bytes, row: Bytes = text("coins")): Bytes {
      return text("{%}/%", name, row);
    }
    function repeat(part: Bytes, times: i32, done: Bytes = text("")): Bytes {
      return times == 0 ? done : text("%%", part, repeat(part, times - 1));
    }
    namespace shop {
      export function pay<T>(to: Bytes, sum: T, row: Bytes = key(to)): void {
        db.add(row, <i64>sum);
      }
    }
    export function f(args: Args): Bytes {
      shop.pay<i32>(args[0], 3);
      return text("% %", key(args[0], args[0]), db.need(key(args[0]), "no"));
    }
    export function recursive(args: Args): Bytes { return repeat(args[0], 2); }"""
    built = build(project, source)
    assert built.returncode == 0 and "WARNING" not in built.stderr, built.stderr
    answer = attempt(project, "f", "ann")
    assert (answer["result"], answer["fuel"] < NEW_INSTANCE_FUEL) == ("{ann}/ann 3", True)
    assert attempt(project, "recursive", "ann")["result"] == "annann"


def test_rust(tmp_path: Path) -> None:
    project = tmp_path / "game"
    subprocess.check_call([LOCKSTEP, "new", "--lang", "rust", project])
    (project / "rust-toolchain.toml").symlink_to(ROOT / "rust-toolchain.toml")
    with (project / "src/lib.rs").open("a") as source:
        source.write(RUST)
    [steps] = re.findall(r"```sh\n(.*?)```", (project / "README.md").read_text(), re.DOTALL)
    with running("--partitions", "2") as cluster:
        env = cluster.env | {
            "PATH": f"{LOCKSTEP.parent}:{ROOT}/target/wasm/bin:{os.environ['PATH']}"
        }
        subprocess.check_call(["bash", "-ec", steps], cwd=project, env=env)
        assert cluster.run("get", "{ann}/gems") == "7\n"
        cluster.run("call", "game.arm", "{bell}", "--discover")
        eventually(lambda: "5" in cluster.run("get", "--prefix", "{bell}"))
        assert cluster.run("get", "{rings}") == "1\n"
        cluster.run("call", "game.post", "{mail}/", "--discover")
        eventually(lambda: cluster.run("get", "{rings}") == "4\n")
        assert len(cluster.run("get", "--prefix", "{mail}/").splitlines()) == 2

    assert attempt(project, "post", "{mail}/")["sent"][0]["declare"]["ranges"] == [
        {"prefix": "{b}", "limit": 1, "reverse": True},
        {"prefix": "{c}", "limit": 2, "write": True},
    ]
    assert (
        attempt(project, "spend", "ann", "3", "--set", "{ann}/gems=10")["fuel"] < NEW_INSTANCE_FUEL
    )
    assert attempt(project, "spend", "ann")["reason"]["message"] == "wrong number of arguments"
    rows = ["--set", "{q}/a=3", "--set", "{q}/b=1", "--set", "{q}/c=2", "--set", "{q}/d=4"]
    ordered = attempt(project, "sort", "{q}/", "x" * 100_000, *rows)
    assert ordered["result"] == '[(1, "{q}/b"), (2, "{q}/c"), (3, "{q}/a"), (4, "{q}/d")] 300000'
    assert ordered["log"] == ["4 rows of {q}/"]
    popped = attempt(project, "pop", "{q}/", "{q}/d", *rows)
    assert (popped["result"], len(popped["mutations"])) == ("/c/b", 2)
    trap = attempt(project, "double", str(2**62))["reason"]
    assert trap["code"] == "trap" and "multiply with overflow at src/lib.rs:" in trap["message"]

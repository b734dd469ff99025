//! Runs the shared cases through the Rust client. `clients/README.md` describes its lines.

use std::{cell::RefCell, collections::BTreeMap, env, fs, io, time::Duration};

use futures::{StreamExt, future::join_all};
use lockstep_client::{Answer, Call, Client, Error, Range, Read, Request, Update, Watch};
use serde_json::{Value, json};

/// Each watch and its rows, by prefix.
type Views = RefCell<BTreeMap<String, (Watch, BTreeMap<Vec<u8>, Vec<u8>>)>>;

#[tokio::main]
async fn main() {
    let client = match Client::connect(&env::args().nth(1).expect("give an endpoint")).await {
        Ok(client) => client,
        Err(error) => return println!("{}", json!({"error": error.to_string()})),
    };
    println!("{{}}");
    let views = Views::default();
    for line in io::stdin().lines() {
        let requests: Vec<Value> = serde_json::from_str(&line.unwrap()).unwrap();
        let answers = join_all(requests.iter().map(|each| run(&client, &views, each))).await;
        println!("{}", json!(answers));
    }
}

async fn run(client: &Client, views: &Views, fields: &Value) -> Value {
    let list = |name: &str| fields[name].as_array().into_iter().flatten();
    let texts = |name: &str| list(name).map(text);
    let mut request: Request = match text(&fields["op"]) {
        "deploy" => {
            let code = fs::read(text(&fields["file"])).unwrap();
            return match client.deploy(text(&fields["name"]), code).await {
                Ok(done) => json!({"status": "committed", "version": done.modules[0].version}),
                Err(Error::NotCommitted(answer)) => describe(&answer),
                Err(error) => panic!("{error}"),
            };
        }
        "delete_prefix" => {
            return match client.delete_prefix(text(&fields["key"])).await {
                Ok(deleted) => json!({"status": "committed", "deleted": deleted}),
                Err(Error::NotCommitted(answer)) => describe(&answer),
                Err(error) => panic!("{error}"),
            };
        }
        "new_id" => {
            let id = String::from_utf8(client.new_id(text(&fields["key"]))).unwrap();
            return json!({"status": "committed", "id": id});
        }
        "follow" => return follow(client, views, text(&fields["prefix"]), &fields["until"]).await,
        "look_up" => Request::look_up(text(&fields["id"])),
        "read" => {
            let read =
                texts("prefixes").fold(texts("keys").fold(Read::new(), Read::key), Read::prefix);
            let read = list("ranges").map(range).fold(read, Read::range);
            let max_age = fields["max_age_ms"].as_u64().map(Duration::from_millis);
            max_age.into_iter().fold(read, Read::max_age).into()
        }
        "update" => list("checks").chain(list("mutations")).fold(Update::new(), extend).into(),
        _ => {
            let mut call = texts("args").fold(Call::new(text(&fields["procedure"])), Call::arg);
            call = texts("writes").fold(call, Call::write);
            call = texts("write_prefixes").fold(call, Call::write_prefix);
            call = texts("reads").fold(call, Call::read);
            call = texts("read_prefixes").fold(call, Call::read_prefix);
            call = texts("deposits").fold(call, Call::deposit);
            call = list("ranges").map(range).fold(call, Call::range);
            if fields["discover"] == true { call.discover() } else { call }.into()
        }
    };
    request = request.timeout(Duration::from_millis(fields["timeout_ms"].as_u64().unwrap()));
    let saved_only = fields["saved_only"] == true;
    request = if saved_only { request.saved_only() } else { request };
    let (request, answer) = match fields["id"].as_str() {
        // An empty id leaves the matter to the client, which does not tell the id that it makes.
        Some("") => (request.clone(), client.execute(request).await),
        Some(id) => client.identify_and_execute(request.id(id)).await,
        None => client.identify_and_execute(request).await,
    };
    let id = String::from_utf8_lossy(request.get_id().unwrap_or_default()).into_owned();
    match answer {
        Answer::Committed(_) if saved_only => json!({"status": "saved"}),
        answer => {
            let mut described = describe(&answer);
            described["id"] = id.into();
            described
        }
    }
}

async fn follow(client: &Client, views: &Views, prefix: &str, until: &Value) -> Value {
    let known = views.borrow_mut().remove(prefix);
    let (mut watch, mut rows) = known.unwrap_or_else(|| (client.watch(prefix), BTreeMap::new()));
    let mut before = Vec::new();
    loop {
        let update = match watch.next().await.expect("it ends with an error") {
            Ok(update) => update,
            Err(Error::NotCommitted(answer)) => return describe(&answer),
            Err(error) => panic!("{error}"),
        };
        update.apply_to(&mut rows);
        let utf8 = String::from_utf8_lossy;
        let view: Value = rows.iter().map(|(key, value)| json!([utf8(key), utf8(value)])).collect();
        if !update.stale && view == *until {
            views.borrow_mut().insert(prefix.into(), (watch, rows));
            return json!({"status": "committed", "before": before});
        }
        before.push(if update.stale { "stale".into() } else { view });
    }
}

fn range(fields: &Value) -> Range {
    let mut range = Range::new(text(&fields["prefix"]), fields["limit"].as_u64().unwrap() as u32);
    range = range.after(fields["after"].as_str().unwrap_or_default());
    range = if fields["reverse"] == true { range.reverse() } else { range };
    if fields["write"] == true { range.write() } else { range }
}

fn extend(update: Update, step: &Value) -> Update {
    let (key, number) = (text(&step[1]), || step[2].as_i64().unwrap());
    match text(&step[0]) {
        "exists" => update.exists(key),
        "absent" => update.absent(key),
        "equals" => update.equals(key, text(&step[2])),
        "at_least" => update.at_least(key, number()),
        "at_most" => update.at_most(key, number()),
        "put" => update.put(key, text(&step[2])),
        "delete" => update.delete(key),
        "delete_first" => update.delete_first(key, number() as u32),
        "deposit" => update.deposit(key, number()),
        _ => update.add(key, number()),
    }
}

fn describe(answer: &Answer) -> Value {
    let status = answer.status().as_str_name().trim_start_matches("STATUS_").to_lowercase();
    let position = answer.position().map(|at| (at.epoch.0, at.index));
    let mut object = json!({"status": status, "position": position});
    if let Some(reason) = answer.reason() {
        object["code"] = json!(reason.code);
        object["message"] = json!(reason.message);
        object["retryable"] = json!(reason.retryable);
    }
    if let Answer::Committed(committed) = answer {
        let utf8 = |bytes| String::from_utf8_lossy(bytes);
        object["result"] = json!(utf8(&committed.result));
        object["rows"] =
            committed.rows.iter().map(|row| json!([utf8(&row.key), utf8(&row.value)])).collect();
        object["age_ms"] = json!(committed.age.unwrap_or_default().as_millis() as u64);
        object["found"] = json!(committed.found.as_deref().map(describe));
    }
    object
}

fn text(value: &Value) -> &str {
    value.as_str().expect("a string")
}

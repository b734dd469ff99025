//! The demo's drop: a crowd claims numbered copies from one key, until just after it sells out.

use std::{fmt, thread, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use lockstep_bench::Retrying;
use lockstep_client::{Call, Client, Request, Update};
use tokio::time;

const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");
const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_SECOND: u32 = 200;
const SECONDS_IN_STOCK: u32 = 10;
const SECONDS_SOLD_OUT: u32 = 2;
const WALLETS_AT_ONCE: usize = 2000;
const MAX_SET_UP_WAIT: Duration = Duration::from_secs(60);

pub struct Sale {
    client: Client,
    name: String,
    claims_per_second: u32,
}

impl Sale {
    pub async fn open(client: Client) -> anyhow::Result<Sale> {
        // A busy machine refuses part of such a burst.
        let retrying = Retrying { client: &client.clone(), max_wait: MAX_SET_UP_WAIT };
        // The epoch gives the drop a name that no earlier one had.
        let epoch =
            retrying.commit(Update::new().put("{demo}/dropped", "yes")).await?.position.epoch;
        let roomy = thread::available_parallelism().is_ok_and(|cores| cores.get() >= 16);
        let claims_per_second = if roomy { 20_000 } else { 2000 };
        let sale = Sale { client, name: format!("sword{epoch}"), claims_per_second };

        retrying.deploy("marketplace", MARKETPLACE).await?;
        let fill = |fan| retrying.commit(Update::new().put(format!("{{fan{fan}}}/coins"), "1000"));
        let wallets = stream::iter(0..sale.fans()).map(fill).buffer_unordered(WALLETS_AT_ONCE);
        wallets.map_ok(drop).try_collect::<()>().await?;
        let open = Call::new("marketplace.open_drop").arg(&sale.name).number(sale.stock());
        retrying.commit(open.number(1).write(sale.key())).await?;
        // The page offers this one for a look-up.
        retrying.commit(sale.claim(0)).await?;
        Ok(sale)
    }

    pub fn request_id(&self, claim: u32) -> String {
        format!("{{fan{}}}{}-{claim}", claim % self.fans(), self.name)
    }

    /// The console shows how the claims fare, so their answers are not looked at here.
    pub async fn rush(&self) {
        let mut ticks = time::interval(TICK);
        for claim in 1..self.claims_per_second * (SECONDS_IN_STOCK + SECONDS_SOLD_OUT) {
            if claim.is_multiple_of(self.claims_per_second / TICKS_PER_SECOND) {
                ticks.tick().await;
            }
            self.client.submit(self.claim(claim), drop);
        }
    }

    fn claim(&self, claim: u32) -> Request {
        let (fan, item) = (format!("fan{}", claim % self.fans()), format!("{}-{claim}", self.name));
        let call = Call::new("marketplace.claim").arg(&fan).arg(&self.name).arg(&item);
        let call = call.write(format!("{{{fan}}}/coins")).write(format!("{{{fan}}}/i/{item}"));
        Request::from(call.write(self.key())).id(self.request_id(claim))
    }

    fn key(&self) -> String {
        format!("{{drop:{}}}", self.name)
    }

    /// Each claims once a second.
    fn fans(&self) -> u32 {
        self.claims_per_second
    }

    fn stock(&self) -> u32 {
        self.claims_per_second * SECONDS_IN_STOCK
    }
}

impl fmt::Display for Sale {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} swords, and {} claims a second.", self.stock(), self.claims_per_second)
    }
}

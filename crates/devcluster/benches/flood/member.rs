//! One account with one device, which signs what it sends and checks the order of what it gets.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use lanternpost_crypto::{Hash, Seal, Signature};
use lanternpost_group::{Change, Draft, Fact, Signer};
use lanternpost_identity::{
    AccountId, DeviceId, EpochId, FullFact, HolderKeys, Policy, create_account,
};
use lanternpost_wire::*;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::Run;

pub type Dues = tokio::sync::mpsc::UnboundedReceiver<u64>;
type Socket = tokio_tungstenite::WebSocketStream<tokio_rustls::client::TlsStream<TcpStream>>;

pub struct Dialler {
    nodes: Vec<NodeAddress>,
    tls: TlsConnector,
}

impl Dialler {
    pub fn new(file: &ClusterFile) -> Self {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(file.ca.as_bytes()).unwrap()).unwrap();
        #[allow(deprecated)]
        let config =
            rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        Self { nodes: file.nodes.clone(), tls: Arc::new(config).into() }
    }

    async fn dial(&self) -> Socket {
        let tcp = TcpStream::connect(&self.nodes[rand::random_range(0..self.nodes.len())].addr)
            .await
            .unwrap();
        tcp.set_nodelay(true).unwrap();
        let tls = self.tls.connect(TLS_SERVER_NAME.try_into().unwrap(), tcp).await.unwrap();
        let config = WebSocketConfig::default().read_buffer_size(4096);
        let url = format!("wss://{TLS_SERVER_NAME}{SOCKET_PATH}");
        tokio_tungstenite::client_async_with_config(url, tls, Some(config)).await.unwrap().0
    }
}

pub struct Member {
    socket: Socket,
    dues: Dues,
    keys: HolderKeys,
    account: AccountId,
    epoch: EpochId,
    chat: ChatId,
    calls: u64,
    tip: Tip,
    /// In order, each with the id of its latest call.
    unsaved: VecDeque<(u64, Append)>,
    /// When to send them all again, after a refusal.
    retry_at: Option<Instant>,
    /// The last `n` that came from each of the others.
    heard: Vec<(DeviceId, u64)>,
}

/// Signs up a group's members, and has the first of them write its key record.
pub async fn found(dialler: &Dialler, group: usize, dues: Vec<Dues>) -> Vec<Member> {
    let signing_up = dues
        .into_iter()
        .enumerate()
        .map(|(at, dues)| Member::sign_up(dialler, format!("g{group}m{at}"), dues));
    let mut members = futures_util::future::join_all(signing_up).await;
    let accounts: Vec<AccountId> = members.iter().map(|member| member.account).collect();
    let (creator, nonce) = (accounts[0], [0; 16]);
    let chat = ChatId::group(&creator, &nonce);
    members.iter_mut().for_each(|member| member.chat = chat);
    let seat = |member: &Member| RosterEntry {
        account: member.account,
        epoch: member.epoch,
        admin: false,
    };
    let (root, founder) = (Fact::create(creator, nonce), &members[0]);
    let signer = Signer { account: creator, device: founder.keys.id(), epoch: founder.epoch };
    let (parents, change) = (vec![root.id()], Change::Add(accounts[1..].into()));
    let joining = Fact::sign(
        Draft { chat, parents, era: 0, at_ms: 0, signer, change },
        founder.keys.signing(),
    );
    let record = KeyRecord {
        generation: 1,
        origin: Origin::Group { creator, nonce },
        roster: members.iter().map(seat).collect(),
        added: Vec::new(),
        removed: Vec::new(),
        restated: Vec::new(),
        heads: vec![joining.id()],
        commitment: Hash::default(),
        previous: None,
        info: Default::default(),
    };
    let mut append = members[0].sign(Body::Key(record.into()));
    append.seals =
        accounts[1..].iter().map(|&account| (account, Seal::junk(&mut rand::rng()))).collect();
    members[0].ask(Request::Register { chat, accounts }).await;
    let facts = vec![root.bytes().clone(), joining.bytes().clone()];
    assert!(matches!(
        members[0].ask(Request::ChangeGroup { append, facts }).await,
        Answer::Saved(_)
    ));
    members
}

impl Member {
    async fn sign_up(dialler: &Dialler, name: String, dues: Dues) -> Self {
        let [keys, recovery] = [(); 2].map(|()| HolderKeys::generate(&mut rand::rng()));
        let FullFact { fact, secrets } =
            create_account(&name, Policy::default(), &keys, &recovery, &[], &mut rand::rng())
                .unwrap();
        let (socket, account, epoch) = (dialler.dial().await, fact.account(), fact.id());
        let binding = socket
            .get_ref()
            .get_ref()
            .1
            .export_keying_material([0; 32], BINDING_LABEL, None)
            .unwrap();
        let sign_in = SignIn::new(account, keys.signing(), &binding);
        let (chat, tip, unsaved, heard) =
            (ChatId([0; 16]), Tip::default(), VecDeque::new(), Vec::new());
        let mut member = Self {
            socket,
            dues,
            keys,
            account,
            epoch,
            chat,
            calls: 0,
            tip,
            unsaved,
            retry_at: None,
            heard,
        };
        member.ask(Request::SignUp(SignUp { fact, secrets, invitation: None }.into())).await;
        member.ask(Request::SignIn(sign_in)).await;
        member
    }

    fn sign(&mut self, body: Body) -> Append {
        let mut entry = Entry {
            version: ENTRY_VERSION,
            original: None,
            chat: self.chat,
            account: self.account,
            device: self.keys.id(),
            epoch: self.epoch,
            n: self.tip.n + 1,
            prev: self.tip.hash,
            id: MessageId(rand::random()),
            body,
            signature: Signature([0; 64]),
        };
        self.tip = entry.sign(self.keys.signing());
        Append {
            run: None,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
            attempt: 0,
            key_record: Default::default(),
            entry: entry.into(),
            seals: Vec::new(),
            hints: Vec::new(),
        }
    }

    async fn call(&mut self, request: Request) -> u64 {
        self.calls += 1;
        self.socket.send(Message::Binary(encode(&Call::new(self.calls, request)))).await.unwrap();
        self.calls
    }

    /// Asks until the cluster has an answer.
    async fn ask(&mut self, request: Request) -> Answer {
        self.call(request.clone()).await;
        loop {
            match receive(&mut self.socket).await {
                FromNode::Answer { result: Ok(answer), .. } => return answer,
                FromNode::Answer { result: Err(Failure::Denied(denial)), .. } => panic!("{denial}"),
                FromNode::Answer { .. } => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    self.call(request.clone()).await;
                }
                FromNode::Notice(_) => {}
            }
        }
    }

    pub async fn serve(mut self, run: Arc<Run>, thread: usize) {
        loop {
            let retry_at = self.retry_at;
            let may_send = retry_at.is_none() && self.unsaved.len() < limits::PIPELINE_WINDOW;
            tokio::select! {
                frame = receive(&mut self.socket) => self.take(&run, thread, frame),
                Some(due_us) = self.dues.recv(), if may_send => {
                    let mut ciphertext = vec![0; run.args.bytes.max(16)];
                    rand::fill(&mut ciphertext[16..]);
                    ciphertext[..8].copy_from_slice(&run.sent.fetch_add(1, Relaxed).to_be_bytes());
                    ciphertext[8..16].copy_from_slice(&due_us.to_be_bytes());
                    let append = self.sign(Body::Message { generation: 1, ciphertext: ciphertext.into() });
                    self.offer(append).await;
                }
                () = async { tokio::time::sleep_until(retry_at.unwrap()).await }, if retry_at.is_some() => {
                    self.retry_at = None;
                    for (_, append) in std::mem::take(&mut self.unsaved) {
                        self.offer(append).await;
                    }
                }
            }
        }
    }

    async fn offer(&mut self, append: Append) {
        let call = self.call(Request::Append(append.clone())).await;
        self.unsaved.push_back((call, append));
    }

    fn take(&mut self, run: &Run, thread: usize, frame: FromNode) {
        match frame {
            FromNode::Answer { id, result } => {
                let Some(at) = self.unsaved.iter().position(|(call, _)| *call == id) else {
                    return;
                };
                let wait_ms = match result {
                    Ok(Answer::Saved(_)) => {
                        self.unsaved.remove(at);
                        run.saved.fetch_add(1, Relaxed);
                        let _ = run.args.rate == 0 && run.fall_due(run.now_us());
                        return;
                    }
                    Err(Failure::Denied(denial)) => panic!("{denial}"),
                    Err(Failure::Unavailable { retry_ms, .. }) => retry_ms,
                    _ => 10,
                };
                run.refused.fetch_add(1, Relaxed);
                self.retry_at.get_or_insert(Instant::now() + Duration::from_millis(wait_ms.into()));
            }
            FromNode::Notice(Notice::Entry(Stored { entry, .. }))
                if entry.account != self.account =>
            {
                let Body::Message { ciphertext, .. } = &entry.body else { return };
                match self.heard.iter_mut().find(|(device, _)| *device == entry.device) {
                    Some((_, n)) => {
                        assert_eq!(std::mem::replace(n, entry.n) + 1, entry.n, "a gap or a repeat")
                    }
                    None => self.heard.push((entry.device, entry.n)),
                }
                let (numbers, _) = ciphertext.as_chunks();
                run.arrive(thread, u64::from_be_bytes(numbers[0]), u64::from_be_bytes(numbers[1]));
            }
            FromNode::Notice(_) => {}
        }
    }
}

/// A connection that ends before the run does shows as messages that never arrive.
async fn receive(socket: &mut Socket) -> FromNode {
    let Some(Ok(message)) = socket.next().await else { return std::future::pending().await };
    decode(&message.into_data()).unwrap()
}

//! Runs a device's commands in this process.

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lanternpost_app::{
    App, Command, Credentials, DeviceCommand, Error, Link, Out, Outcome, Protection, Send,
    SharesCommand,
};
use lanternpost_ui::Server;
use lanternpost_wire::JoinLink;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::args::{Options, Ui};
use crate::{input, output, questions, suspend};

pub(crate) fn run(options: &Options, mut command: Command) -> Result<Outcome> {
    let home = options.home()?;
    if command.needs_account() && Protection::of(&home)?.is_none() {
        let home = home.display();
        bail!("there is no device in {home}; run `signup`, `link` or `recover`, or pass --home");
    }
    if let Some((shares, wanted)) = command.shares_wanted() {
        *shares = input::shares(wanted, !options.json)?;
    }
    if let Command::Send(send @ Send { stdin: true, .. }) = &mut command {
        if send.file.as_deref().is_some_and(input::would_drain) {
            bail!(
                "standard input can't be both the text and the file; give the text as an argument"
            );
        }
        send.text = Some(input::text()?);
    }
    let joins = !command.needs_account();
    let shows_messages = matches!(command, Command::Sync(_) | Command::Watch(_));
    let outcome = with_app(options, shows_messages, |runtime, app| {
        if !options.json {
            preview_removal(runtime, app, &command);
        }
        let mut suspects = Vec::new();
        let mut outcome = execute(runtime, app, command, options.json, &mut suspects)?;
        for device in suspects.into_iter().filter(|_| questions::is_attended(options.json)) {
            if let Some(undoing) = questions::undoing(device)? {
                let undone = execute(runtime, app, undoing, options.json, &mut Vec::new())?;
                outcome = if outcome == Outcome::Done { undone } else { outcome };
            }
        }
        Ok(outcome)
    })?;
    if joins && !options.json && Protection::of(&home)? == Some(Protection::None) {
        output::note(format!(
            "This device's files are private to you but not encrypted, as no keyring was used.\n\
             To encrypt them, run `{}`.",
            protect_command(options)?
        ));
    }
    Ok(outcome)
}

pub(crate) fn serve_page(options: &Options, ui: Ui) -> Result<Outcome> {
    let cluster = ui.cluster.as_deref().map(lanternpost_app::read_cluster_file).transpose()?;
    with_app(options, false, |runtime, app| {
        let link = ui.cluster.as_deref().and_then(as_link).map(String::from);
        let (cluster_json, command) =
            (link.or(cluster.map(|file| file.to_json())), command_again(options, &ui)?);
        let binding = Server::bind(
            app.clone(),
            ui.port,
            cluster_json,
            command.clone(),
            protect_command(options)?,
        );
        let server = runtime.block_on(binding).with_context(|| {
            format!("cannot listen on port {}; choose another with --port", ui.port)
        })?;
        let (url, stopped) = (server.url(), stop_signal(runtime)?);
        match options.json {
            true => writeln!(io::stdout(), "{}", serde_json::json!({"event": "ready", "url": url})),
            false => writeln!(io::stdout(), "Open this private link. Ctrl-C stops.\n\n  {url}\n"),
        }?;
        // Other users can read a program's arguments, so the browser is given a private file.
        let mut door = None;
        if !options.json && !ui.no_open && io::stdout().is_terminal() {
            let file = door.insert(tempfile::Builder::new().suffix(".html").tempfile()?);
            write!(file, "<!doctype html><meta http-equiv=refresh content=\"0;url={url}\">")?;
            open::that_detached(file.path()).ok();
        }
        runtime.block_on(async {
            tokio::select! {
                ended = server.serve() => ended.map(|()| Outcome::Done).map_err(Into::into),
                () = stopped => {
                    output::note(format!("\nThe page has stopped. To come back, run:\n\n  {command}\n"));
                    Ok(Outcome::Done)
                }
            }
        })
    })
}

/// The command that serves the same page again, from any folder.
fn command_again(options: &Options, ui: &Ui) -> Result<String> {
    let again = command_line(&["ui"], &[("--home", &options.home), ("--cluster", &ui.cluster)])?;
    Ok(if ui.port == 0 { again } else { format!("{again} --port {}", ui.port) })
}

fn as_link(path: &Path) -> Option<&str> {
    path.to_str().filter(|text| JoinLink::is_meant_by(text))
}

fn protect_command(options: &Options) -> Result<String> {
    command_line(&["protect", "passphrase"], &[("--home", &options.home)])
}

/// A command to type, with those of `paths` that were given.
fn command_line(command: &[&str], paths: &[(&str, &Option<PathBuf>)]) -> Result<String> {
    let mut words: Vec<_> =
        ["lanternpost"].iter().chain(command).map(|&it| it.to_owned()).collect();
    for &(option, path) in paths {
        if let Some(path) = path {
            let path =
                if as_link(path).is_some() { path.clone() } else { std::path::absolute(path)? };
            words.extend([option.to_owned(), path.display().to_string()]);
        }
    }
    Ok(shlex::try_join(words.iter().map(String::as_str))?)
}

pub(crate) fn protect(options: &Options, protection: Protection) -> Result<Outcome> {
    let (old, given, home) = (credentials(options)?, Credentials::new_from_env()?, options.home()?);
    let new = Credentials {
        key: given.key.or(old.key.clone()),
        passphrase: given.passphrase,
        prompt: old.prompt.as_ref().map(|_| Arc::new(input::new_passphrase) as _),
    };
    if protection == Protection::Passphrase && new.passphrase.is_none() && new.prompt.is_none() {
        bail!("there is no prompt here; put the new passphrase in LANTERNPOST_NEW_PASSPHRASE");
    }
    let is_new = Protection::of(&home)?.is_none();
    old.protect(&home, protection, &new)?;
    let home = home.display().to_string();
    let said = match protection {
        _ if options.json => {
            serde_json::json!({"status": "done", "protection": protection, "home": home})
                .to_string()
        }
        _ if is_new => format!(
            "There is no device in {home} yet, so only one that you make there will use the \
             {protection}.\nIf you meant a device that you already have, pass --home."
        ),
        Protection::None => format!("The files in {home} are no longer protected by encryption."),
        _ => format!("The files in {home} are now encrypted under the {protection}."),
    };
    writeln!(io::stdout(), "{said}")?;
    Ok(Outcome::Done)
}

/// The device and its followers are served by worker threads, so this one may block on a terminal.
fn with_app(
    options: &Options,
    shows_messages: bool,
    work: impl FnOnce(&Runtime, &App) -> Result<Outcome>,
) -> Result<Outcome> {
    suspend::defer()?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    let (home, mut keys) = (options.home()?, credentials(options)?);
    if questions::is_attended(options.json) {
        let none = command_line(&["protect", "none"], &[("--home", &options.home)])?;
        keys.prepare(&home, || questions::first_passphrase(&none))?;
    }
    let app = runtime.block_on(App::open_with(&home, keys, options.timeout, shows_messages))?;
    let app = if options.no_sync { app.without_sync() } else { app };
    suspend::step_aside_first(runtime.handle().clone(), app.clone());
    let outcome = work(&runtime, &app);
    runtime.block_on(app.close());
    runtime.shutdown_background();
    outcome
}

fn credentials(options: &Options) -> Result<Credentials, Error> {
    let asks = !options.json && io::stderr().is_terminal();
    let ask = || suspend::allow(|| rpassword::prompt_password("Passphrase: "));
    let prompt = asks.then(|| Arc::new(ask) as _);
    Ok(Credentials { prompt, ..Credentials::from_env()? })
}

/// Adds to `suspects` each removed device whose acts stand, although it may have been stolen.
fn execute(
    runtime: &Runtime,
    app: &App,
    command: Command,
    json: bool,
    suspects: &mut Vec<String>,
) -> Result<Outcome> {
    let (app, (out, lines)) = (app.clone(), Out::channel());
    let stopper = out.stopper();
    let if_stopped =
        if command.runs_until_stopped() { Outcome::Done } else { Outcome::Unconfirmed };
    if command.runs_until_stopped() || command.marks_as_shown() {
        let (stopped, stopper) = (stop_signal(runtime)?, stopper.clone());
        runtime.spawn(async move {
            stopped.await;
            stopper.cancel();
        });
    }
    // Whoever stops reading a list has what they wanted, but these are of use only when whole.
    let must_be_read = matches!(
        command,
        Command::Export { .. }
            | Command::Shares(SharesCommand::Reveal { .. })
            | Command::Link(Link { no_wait: true, .. })
    );
    let running = runtime.spawn(async move {
        match command {
            Command::Send(send @ Send { lines: true, .. }) => {
                app.send_lines(send, input::lines(), out).await
            }
            command => app.run(command, out).await,
        }
    });
    let look = |line: &_| suspects.extend(questions::suspect(line));
    let printed = output::print(lines, json, || stopper.is_cancelled(), look);
    let outcome = runtime.block_on(running)?;
    match printed {
        Err(cause) if cause.kind() == io::ErrorKind::BrokenPipe && !must_be_read => {
            Ok(outcome.unwrap_or(if stopper.is_cancelled() { if_stopped } else { Outcome::Failed }))
        }
        printed => printed.context("cannot write the output").and(outcome.map_err(Into::into)),
    }
}

/// Before a removal, shows what it touches. A thief can hold that back, so it gets little time.
/// The removal itself reports any error.
fn preview_removal(runtime: &Runtime, app: &App, command: &Command) {
    const PATIENCE: Duration = Duration::from_secs(2);
    let Command::Device(DeviceCommand::Remove { devices, dry_run: false, .. }) = command else {
        return;
    };
    let preview = Command::Device(DeviceCommand::Remove {
        devices: devices.clone(),
        dry_run: true,
        undo_hours: None,
    });
    let (out, mut lines) = Out::channel();
    let noting = async {
        while let Some(line) = lines.recv().await {
            output::note(line);
        }
    };
    let showing = async { tokio::join!(app.run(preview, out), noting) };
    if runtime.block_on(async { timeout(PATIENCE, showing).await }).is_err() {
        output::note("Afterwards, check with `device list` that you know all your devices.");
    }
}

/// Ends at the first SIGINT or SIGTERM. A second one ends the process.
fn stop_signal(runtime: &Runtime) -> io::Result<impl Future<Output = ()> + use<>> {
    let _inside = runtime.enter();
    let mut signals = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! { _ = signals.0.recv() => {}, _ = signals.1.recv() => {} }
        tokio::spawn(async move {
            tokio::select! { _ = signals.0.recv() => {}, _ = signals.1.recv() => {} }
            std::process::exit(Outcome::Failed as i32);
        });
    })
}

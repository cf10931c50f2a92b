//! Reading a store on several threads.

use std::sync::{Mutex, PoisonError};

use crate::Objects;

/// Does `jobs` on as many threads as the store has [readers](Objects::readers), and returns the results in
/// order. None is begun after a failure, and the error is that of the first in order that has failed.
pub fn side_by_side<J, T: Send, E: Send>(
    objects: &dyn Objects,
    jobs: impl Iterator<Item = J> + Send,
    work: impl Fn(J) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let jobs = Mutex::new(Some(jobs.enumerate()));
    let jobs = || jobs.lock().unwrap_or_else(PoisonError::into_inner);
    let read = || {
        let taken = std::iter::from_fn(|| jobs().as_mut()?.next());
        Vec::from_iter(taken.map(|(at, job)| (at, work(job).inspect_err(|_| *jobs() = None))))
    };
    let mut done = std::thread::scope(|scope| {
        let others = Vec::from_iter((1..objects.readers()).map(|_| scope.spawn(read)));
        let mut done = read();
        for other in others {
            done.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        done
    });
    done.sort_by_key(|it| it.0);
    done.into_iter().map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures_util::future::BoxFuture;
    use lanternpost_backup::{Op, Reply};

    use super::*;

    struct Readers(usize);

    impl Objects for Readers {
        fn run(&self, _: Op) -> BoxFuture<'_, Result<Reply, String>> {
            unreachable!("no job asks")
        }

        fn readers(&self) -> usize {
            self.0
        }
    }

    #[test]
    fn jobs_run_at_once_and_their_results_are_in_order() {
        let all_begun = Barrier::new(4);
        let work = |job| {
            all_begun.wait();
            Ok::<_, ()>(job)
        };
        assert_eq!(side_by_side(&Readers(4), 0..12, work), Ok(Vec::from_iter(0..12)));
    }

    #[test]
    fn the_first_failure_in_order_is_reported_and_ends_the_work() {
        let work = |job: u64| if job < 7 { Ok(job) } else { Err(job) };
        for readers in [1, 4] {
            assert_eq!(side_by_side(&Readers(readers), 0.., work), Err(7));
        }
    }
}

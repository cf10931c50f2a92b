# Slow name servers

With the first of two name servers down, a look-up takes 5 s. Each dial looked its name up anew, within 3 s for an operator and 6 s for a device, and dropped a late answer.
So `cluster status` said that no node answers. Behind `socks5://`, the proxy library looked names up on the runtime's own threads, and a home's other commands were locked out.

| Option | Outcome |
|---|---|
| Longer limits | Every dead node would cost that long, and a slower resolver would still fail. |
| A resolver written in Rust | It would pass over the system's own sources of names. |
| Keep answers for a fixed time | The system does not tell a record's lifetime, and a moved node would be found late. |
| One look-up for each name, on its own thread, which outlives its dial | Chosen. Later dials share it. |

Every dial still asks. If the answer takes over 250 ms or fails, the last one stands in, and the handshake shows whether that is still the right host.
The operator's limit starts when the name server has answered. A failed look-up names the name server there, and a device reports it only in its debug log.
A `socks5://` proxy is given each address in turn, and the proxy's own name is looked up in the same way.

The test is `a_slow_answer_outlasts_a_dials_limit_is_shared_and_stands_in_for_the_next`.

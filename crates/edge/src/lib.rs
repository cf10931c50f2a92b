//! What fronts and nodes share for holding many devices' connections. Nothing here keeps a buffer for
//! a connection that is idle.

pub mod websocket;

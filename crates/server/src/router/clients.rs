//! A task for each client: it reads a frame, runs the command, and writes the reply.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use waybill_router::Worker;
use waybill_wire::{ConnectionId, Effect, Frontend, Service, frame_length};

use crate::net;

const READ_BYTES_MIN: usize = 8 << 10;

pub(super) async fn serve(mut socket: TcpStream, service: Service, core: Worker) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let id = ConnectionId(0);
    let mut frontend = Frontend::new(&service, core);
    let mut commands = pin!(frontend.open_inline(id));
    let (mut input, mut output) = (BytesMut::new(), Vec::new());
    let result = async {
        loop {
            while let Some(length) = frame_length(&input).map_err(net::invalid)?.filter(|&it| it <= input.len()) {
                _ = frontend.handle_frame(id, input.split_to(length).freeze());
            }
            if input.capacity() - input.len() < READ_BYTES_MIN / 2 {
                input.reserve(READ_BYTES_MIN);
            }
            let mut read = pin!(socket.read_buf(&mut input));
            let step = std::future::poll_fn(|context| {
                if let Poll::Ready(result) = run(commands.as_mut(), &mut frontend, &mut output, context) {
                    return Poll::Ready(result);
                }
                read.as_mut().poll(context).map(|count| match count? {
                    0 => Err(io::ErrorKind::UnexpectedEof.into()),
                    _ => Ok(()),
                })
            });
            step.await?;
            socket.write_all(&std::mem::take(&mut output)).await?;
        }
    };
    let result = result.await;
    frontend.handle_closed(id);
    result
}

/// Ready once there is something to write.
fn run(
    commands: Pin<&mut impl Future<Output = ()>>,
    frontend: &mut Frontend,
    output: &mut Vec<u8>,
    context: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    if commands.poll(context).is_ready() {
        return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
    }
    frontend.drain_effects(|_, effect| match effect {
        Effect::Send { frame, .. } if output.is_empty() => *output = frame,
        Effect::Send { frame, .. } => output.extend(frame),
        Effect::Resume { .. } | Effect::Close { .. } => {}
    });
    if output.is_empty() { Poll::Pending } else { Poll::Ready(Ok(())) }
}

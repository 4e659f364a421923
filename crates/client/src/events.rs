//! The framing of server-sent events.

use bytes::BytesMut;

/// One block of fields, up to a blank line.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Message {
    pub event: String,
    pub data: String,
    pub id: Option<String>,
}

/// Splits one connection's bytes into messages. An incomplete message is never returned, and
/// neither is its id.
#[derive(Debug, Default)]
pub(crate) struct Decoder {
    unread: BytesMut,
    /// How many bytes of `unread` are known to hold no line end. A line may be megabytes long.
    searched: usize,
    message: Message,
}

impl Decoder {
    pub fn feed(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
    }

    pub fn next_message(&mut self) -> Option<Message> {
        loop {
            let from = std::mem::replace(&mut self.searched, self.unread.len());
            let end = from + self.unread[from..].iter().position(|&byte| byte == b'\n')?;
            self.searched = 0;
            let line = self.unread.split_to(end + 1);
            let line = String::from_utf8_lossy(&line);
            let line = line.trim_end_matches(['\r', '\n']);
            if line.is_empty() {
                return Some(std::mem::take(&mut self.message));
            }
            let (field, value) = line.split_once(':').unwrap_or((line, ""));
            let value = value.strip_prefix(' ').unwrap_or(value);
            match field {
                "event" => self.message.event = value.into(),
                "data" => self.message.data.extend([value, "\n"]),
                "id" => self.message.id = Some(value.into()),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_decoded_wherever_the_chunks_end() {
        let stream = ": hello\r\nid: 1\r\n\r\nevent: change\nid:2\ndata: \"é\"\n\nid: 3\ndata: cut";
        for size in 1..stream.len() {
            let mut decoder = Decoder::default();
            let mut messages = Vec::new();
            for chunk in stream.as_bytes().chunks(size) {
                decoder.feed(chunk);
                messages.extend(std::iter::from_fn(|| decoder.next_message()));
            }
            let progress = Message { id: Some("1".into()), ..Message::default() };
            let change =
                Message { event: "change".into(), data: "\"é\"\n".into(), id: Some("2".into()) };
            assert_eq!(messages, [progress, change]);
        }
    }
}

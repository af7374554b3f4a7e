//! Splits the rules into lines, fields and the items of lists, as PostgreSQL does.

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    pub text: String,
    /// It began with a quote, and so is a name even if it spells a keyword.
    pub is_quoted: bool,
}

impl Token {
    pub(crate) fn keyword(&self) -> Option<&str> {
        (!self.is_quoted).then_some(&self.text)
    }
}

/// Each with the number that it begins at. A backslash at the end joins a line to the next.
pub(crate) fn lines(text: &str) -> impl Iterator<Item = (usize, String)> {
    let mut numbered = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    std::iter::from_fn(move || {
        let (number, first) = numbered.next()?;
        let mut line = first.to_owned();
        while line.ends_with('\\') {
            line.pop();
            line.extend(numbered.next().map(|it| it.1));
        }
        Some((number, line))
    })
}

/// No field is empty.
pub(crate) fn fields(line: &str) -> Result<Vec<Vec<Token>>, String> {
    let (mut fields, mut letters) = (Vec::<Vec<Token>>::new(), line.chars().peekable());
    let mut continues_list = false;
    loop {
        while letters.next_if(|it| it.is_whitespace()).is_some() {}
        let Some(&first) = letters.peek().filter(|&&it| it != '#') else { return Ok(fields) };
        let (mut token, mut is_in_quotes) =
            (Token { text: String::new(), is_quoted: first == '"' }, false);
        while let Some(letter) =
            letters.next_if(|&it| is_in_quotes || !(it.is_whitespace() || it == ',' || it == '#'))
        {
            match letter {
                '"' if is_in_quotes && letters.next_if_eq(&'"').is_some() => token.text.push('"'),
                '"' => is_in_quotes = !is_in_quotes,
                _ => token.text.push(letter),
            }
        }
        if is_in_quotes {
            return Err("a quote is not closed".to_owned());
        } else if token == Token::default() {
            return Err("a comma follows nothing".to_owned());
        }
        match fields.last_mut() {
            Some(list) if continues_list => list.push(token),
            _ => fields.push(vec![token]),
        }
        continues_list = letters.next_if_eq(&',').is_some();
    }
}

/** A notched stick, split in two. */
export function Logo() {
  return (
    <svg class="logo" viewBox="0 0 28 20" aria-hidden="true">
      <path d="M1 2h26v7h-4l-1.5-4-1.5 4h-4l-1.5-4-1.5 4H9L7.5 5 6 9H1z" fill="#e9b949" />
      <path d="M1 18h26v-7h-4l-1.5 4-1.5-4h-4l-1.5 4-1.5-4H9l-1.5 4L6 11H1z" fill="#b98a22" />
    </svg>
  );
}
